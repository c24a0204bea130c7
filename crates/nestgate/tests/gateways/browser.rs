//! Debian's Chromium without a display, driven by the DevTools protocol over a pipe.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, Stdio};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::cluster::{Namespace, wait_until};

pub(crate) struct Browser {
    process: Child,
    output: BufReader<ChildStdout>,
    session_id: Value,
    _profile: TempDir,
}

impl Browser {
    /// The browser reaches only what `namespace` does. As root, it does not start with its sandbox.
    pub(crate) fn start(namespace: &Namespace) -> Self {
        let profile = TempDir::new().unwrap();
        let script = "exec chromium --headless --no-sandbox --no-proxy-server --window-size=1400,1100 \
            --disable-background-networking --remote-debugging-pipe --user-data-dir=\"$HOME\" \
            3<&0 4>&1 >/dev/null 2>&1";
        let mut command = Command::new("sh");
        command.args(["-c", script]).envs([("HOME", profile.path()), ("TMPDIR", profile.path())]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        let mut process = namespace.enter(|| command.spawn()).unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        let mut browser = Self { process, output, session_id: Value::Null, _profile: profile };
        let target = browser.call_method("Target.createTarget", json!({ "url": "about:blank" }));
        let parameters = json!({ "targetId": target["targetId"], "flatten": true });
        browser.session_id =
            browser.call_method("Target.attachToTarget", parameters)["sessionId"].take();
        browser
    }

    /// Returns the milliseconds from the start of the navigation to the end of the load event.
    pub(crate) fn open_url(&mut self, url: &str) -> f64 {
        self.navigate_with(|browser| {
            _ = browser.call_method("Page.navigate", json!({ "url": url }))
        })
    }

    /// Clicks the first link that has `text`, and waits for its page.
    pub(crate) fn click_link(&mut self, text: &str) -> f64 {
        self.run_navigation(&format!(
            "[...document.links].find(link => link.textContent == {}).click()",
            json!(text)
        ))
    }

    /// Runs a script that leaves the page, and waits for the next one.
    pub(crate) fn run_navigation(&mut self, script: &str) -> f64 {
        self.navigate_with(|browser| _ = browser.evaluate_script(script))
    }

    /// The text of each table row, with tabs between the cells.
    pub(crate) fn list_rows(&mut self) -> Vec<String> {
        let script = "[...document.querySelectorAll('tr')].map(row => row.innerText)";
        serde_json::from_value(self.evaluate_script(script)).unwrap()
    }

    pub(crate) fn evaluate_script(&mut self, script: &str) -> Value {
        let parameters = json!({ "expression": script, "returnByValue": true });
        let mut result = self.call_method("Runtime.evaluate", parameters);
        assert!(result["exceptionDetails"].is_null(), "{script}: {result}");
        result["result"]["value"].take()
    }

    /// Writes `NAME.png` to the directory `SCREENSHOT_DIRECTORY`, if that variable is set.
    pub(crate) fn save_screenshot(&mut self, name: &str) {
        use base64::Engine;
        let Ok(directory) = std::env::var("SCREENSHOT_DIRECTORY") else { return };
        let result = self.call_method("Page.captureScreenshot", json!({}));
        let bytes = base64::prelude::BASE64_STANDARD.decode(result["data"].as_str().unwrap());
        std::fs::write(format!("{directory}/{name}.png"), bytes.unwrap()).unwrap();
    }

    fn navigate_with(&mut self, start_navigation: impl FnOnce(&mut Self)) -> f64 {
        self.evaluate_script("window.isPreviousPage = true");
        start_navigation(self);
        let expression =
            "!window.isPreviousPage && performance.getEntriesByType('navigation')[0].loadEventEnd";
        let mut load_ms = 0.0;
        wait_until("the page loads", || {
            // The call fails while the browser replaces the page.
            let result = self.call_method("Runtime.evaluate", json!({ "expression": expression }));
            load_ms = result["result"]["value"].as_f64().unwrap_or_default();
            load_ms > 0.0
        });
        load_ms
    }

    /// Returns `null` for a call that fails.
    fn call_method(&mut self, method: &str, parameters: Value) -> Value {
        let mut request = json!({ "id": 1, "method": method, "params": parameters });
        if !self.session_id.is_null() {
            request["sessionId"] = self.session_id.clone();
        }
        self.process.stdin.as_mut().unwrap().write_all(format!("{request}\0").as_bytes()).unwrap();
        loop {
            let mut bytes = Vec::new();
            self.output.read_until(0, &mut bytes).unwrap();
            assert_eq!(bytes.pop(), Some(0), "chromium has exited, or is not installed");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            if message["id"] == 1 {
                return message["result"].take();
            }
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = killpg(Pid::from_raw(self.process.id() as i32), Signal::SIGKILL);
        _ = self.process.wait();
    }
}
