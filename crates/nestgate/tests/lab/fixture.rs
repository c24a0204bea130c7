use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::Value;

/// A lab that is stopped when the test ends.
pub(crate) struct Lab {
    name: String,
}

impl Lab {
    pub(crate) fn start(test_name: &str, scenario_name: &str, options: &[&str]) -> Self {
        let lab = Self { name: format!("{test_name}-{}", std::process::id()) };
        read_stdout(lab.create_command("up").arg(get_scenario_path(scenario_name)).args(options));
        lab
    }

    pub(crate) fn create_command(&self, subcommand: &str) -> Command {
        let mut command = create_lab_command(subcommand);
        command.args(["--name", &self.name]);
        command
    }

    /// Returns a command that runs the words of `command_line` in `node`.
    pub(crate) fn create_node_command(&self, node: &str, command_line: &str) -> Command {
        let mut command = self.create_command("exec");
        command.args([node, "--"]).args(command_line.split_whitespace());
        command
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        _ = self.create_command("down").output();
    }
}

pub(crate) fn create_lab_command(subcommand: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_nestgate"));
    command.args(["lab", subcommand]);
    command
}

pub(crate) fn get_scenario_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/lab/{name}.toml"))
}

/// Runs `command` with a report directory, and returns its `report.json`.
pub(crate) fn read_report(command: &mut Command) -> Value {
    let directory = tempfile::tempdir().expect("a temporary directory");
    let output =
        command.arg("--report-dir").arg(directory.path()).output().expect("the lab starts");
    let report = std::fs::read(directory.path().join("report.json"));
    let report = report.unwrap_or_else(|error| panic!("no report.json ({error}): {output:?}"));
    serde_json::from_slice(&report).expect("the report is JSON")
}

/// A loaded machine can make a run invalid, so tests check the invariants and not the exit status.
pub(crate) fn assert_invariants_hold(report: &Value) {
    let invariants = report["invariants"].as_array().expect("a list of invariants");
    let counts = Vec::from_iter(invariants.iter().map(|entry| entry["violation_count"].as_u64()));
    assert_eq!(counts, [Some(0); 7], "{invariants:#?}");
    assert_eq!(report["not_run"], Value::Array(Vec::new()));
}

/// Runs a command that must succeed.
pub(crate) fn read_stdout(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().expect("the command starts");
    let [stdout, stderr] =
        [stdout, stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    assert!(status.success(), "{command:?} ended with {status}:\n{stdout}\n{stderr}");
    stdout
}

pub(crate) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        thread::sleep(Duration::from_millis(20));
    }
}
