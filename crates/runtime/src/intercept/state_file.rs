//! A file of the state directory that the guard reads at the next boot.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use nestgate_control::store::replace_file;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tracing::warn;

/// The pause after a failed write.
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Writes on a thread of its own, because the disk can block, and repeats a write until it succeeds.
#[derive(Clone)]
pub(super) struct StateFile {
    path: PathBuf,
    state: Arc<Mutex<WriteState>>,
}

#[derive(Default)]
struct WriteState {
    /// The latest content, until the disk has it.
    pending: Option<Arc<[u8]>>,
    has_thread: bool,
}

impl StateFile {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, state: Arc::default() }
    }

    /// Returns `None` if the file is absent or damaged.
    pub(super) fn load_value<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(&std::fs::read(&self.path).ok()?).ok()
    }

    pub(super) fn save_value(&self, value: &impl Serialize) {
        match serde_json::to_vec(value) {
            Ok(bytes) => self.lock_state().pending = Some(bytes.into()),
            Err(error) => warn!(%error, "cannot encode {}", self.path.display()),
        }
        self.poll_saved();
    }

    /// Writes `value` before it returns, without a thread.
    pub(super) fn write_value(&self, value: &impl Serialize) -> anyhow::Result<()> {
        write_file(&self.path, &serde_json::to_vec(value)?)
    }

    /// Whether the disk has the latest value. If not, it makes sure that a thread writes it.
    pub(super) fn poll_saved(&self) -> bool {
        let mut state = self.lock_state();
        if state.pending.is_some() && !state.has_thread {
            let (file, builder) = (self.clone(), std::thread::Builder::new());
            state.has_thread =
                builder.name("state-file".to_owned()).spawn(move || file.write_pending()).is_ok();
        }
        state.pending.is_none()
    }

    fn write_pending(&self) {
        let mut has_failed = false;
        loop {
            let mut state = self.lock_state();
            let Some(bytes) = state.pending.clone() else {
                state.has_thread = false;
                return;
            };
            drop(state);
            if let Err(error) = write_file(&self.path, &bytes) {
                if !std::mem::replace(&mut has_failed, true) {
                    warn!("cannot save {}, retrying: {error:#}", self.path.display());
                }
                std::thread::sleep(RETRY_DELAY);
            } else {
                self.lock_state().pending.take_if(|latest| Arc::ptr_eq(latest, &bytes));
            }
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, WriteState> {
        self.state.lock().expect("no holder of this lock panics")
    }
}

fn write_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    if std::fs::read(path).is_ok_and(|present| present == bytes) {
        return Ok(());
    }
    path.parent().map_or(Ok(()), crate::config::create_directory)?;
    replace_file(path, |file| file.write_all(bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_write_is_repeated_with_the_latest_value() {
        let directory = tempfile::tempdir().unwrap();
        let obstacle = directory.path().join("state");
        std::fs::write(&obstacle, "").unwrap();
        let file = StateFile::new(obstacle.join("value.json"));
        file.save_value(&1);
        file.save_value(&2);
        std::thread::sleep(RETRY_DELAY);
        assert!(!file.poll_saved());
        std::fs::remove_file(&obstacle).unwrap();
        while !file.poll_saved() {
            std::thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(file.load_value(), Some(2));
    }
}
