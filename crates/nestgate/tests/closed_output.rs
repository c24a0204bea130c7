//! A reader of standard output that has stopped, such as `head`, does not change the exit status.

#![cfg(test)]

use std::process::Command;

#[test]
fn commands_succeed_with_a_closed_output_pipe() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/demo.toml");
    for arguments in [&["completions", "bash"][..], &["lab", "sim", scenario]] {
        let (_, writer) = std::io::pipe().unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_nestgate"));
        let output = command.args(arguments).stdout(writer).output().unwrap();
        assert!(output.status.success(), "{arguments:?}: {output:?}");
    }
}
