//! A member beside stubs of etcd, which answer reads and can fail every write.

use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::mpsc::{Sender, channel};

use super::super::create_etcd_cluster;
use super::super::filter::{FilterThread, SOCKET_NAME};
use super::*;

#[derive(Clone)]
struct EtcdStub {
    /// The body of every successful response.
    response: String,
    /// The body of every response to a failed write.
    error: String,
    is_writable: bool,
    /// Receives a message for each request to remove a member.
    removals: Sender<()>,
}

impl EtcdStub {
    /// Serves the client port of `member`, behind its request filter.
    fn start_server(self, member: &EtcdMember, listener: TcpListener) -> FilterThread {
        let filter = member.create_filter().unwrap();
        let socket = UnixListener::bind(member.get_socket_directory().join(SOCKET_NAME)).unwrap();
        std::thread::spawn(move || {
            for stream in socket.incoming().flatten() {
                let stub = self.clone();
                std::thread::spawn(move || stub.serve_connection(&stream));
            }
        });
        filter.start_thread(listener).unwrap()
    }

    /// Returns at the end of the stream.
    fn serve_connection(&self, mut stream: &UnixStream) -> io::Result<()> {
        let mut reader = BufReader::new(stream);
        loop {
            let lines = reader.by_ref().lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let Some(request_line) = head.first() else { return Ok(()) };
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
            reader.read_exact(&mut vec![0; length.unwrap().parse().unwrap()])?;
            if request_line.contains("member/remove") {
                self.removals.send(()).unwrap();
            }
            let has_failed = request_line.contains("kv/deleterange") && !self.is_writable;
            let (status, body) =
                if has_failed { (503, &*self.error) } else { (200, &*self.response) };
            write!(stream, "HTTP/1.1 {status} \r\ncontent-length: {}\r\n\r\n{body}", body.len())?;
        }
    }
}

/// Calls `promote` on a member that has not written for `CATCH_UP_TIMEOUT`.
/// Returns whether it has left the cluster, and whether its stall still counts.
fn promote_stalled_member(are_peers_writable: bool, message: &str, etcd_pid: u32) -> (bool, bool) {
    let directory = tempfile::tempdir().unwrap();
    let listeners = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    let (members, _) = create_etcd_cluster(directory.path(), &addresses, [1; 32]).unwrap();
    let entry = json!({ "ID": "1", "peerURLs": [members[0].get_peer_url()] });
    let response = json!({ "token": "token", "members": [entry] }).to_string();
    let (removals, removal_receiver) = channel();
    let start_stub = |(member, listener): (&EtcdMember, _)| {
        let is_writable = are_peers_writable && member.index > 0;
        let error = json!({ "message": message }).to_string();
        let stub =
            EtcdStub { response: response.clone(), error, is_writable, removals: removals.clone() };
        stub.start_server(member, listener)
    };
    let _filters: Vec<_> = members.iter().zip(listeners).map(start_stub).collect();
    let mut stalled_since = Some(Instant::now() - CATCH_UP_TIMEOUT);
    members[0].promote(etcd_pid, &mut stalled_since).unwrap_err();
    (removal_receiver.try_recv().is_ok(), stalled_since.is_some())
}

#[test]
fn stalled_member_leaves_while_the_others_can_write() {
    assert_eq!(promote_stalled_member(true, "timeout", u32::MAX), (true, true));
}

#[test]
fn stalled_member_stays_while_no_member_can_write() {
    assert_eq!(promote_stalled_member(false, "timeout", u32::MAX), (false, false));
}

#[test]
fn member_that_refuses_tokens_is_stopped_and_stays() {
    let mut etcd = Command::new("sleep").arg("30").spawn().unwrap();
    let (has_left, _) = promote_stalled_member(true, "etcdserver: invalid auth token", etcd.id());
    let signal = std::os::unix::process::ExitStatusExt::signal(&etcd.wait().unwrap());
    assert_eq!((has_left, signal), (false, Some(Signal::SIGTERM as i32)));
}
