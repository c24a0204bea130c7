use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener};

use socket2::SockRef;

use super::*;

const FINGERPRINT: [u8; 32] = [7; 32];

fn bind_loopback() -> (TcpListener, SocketAddrV4) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let port = listener.local_addr().unwrap().port();
    (listener, SocketAddrV4::new(Ipv4Addr::LOCALHOST, port))
}

/// Connects machine `index` of two to machine 0 at `address`.
fn connect_machine(
    index: usize,
    address: SocketAddrV4,
    fingerprint: [u8; 32],
    directory: &Path,
) -> anyhow::Result<Cluster> {
    let machines = Machines { index, addresses: vec![address; 2] };
    Cluster::connect(&machines, fingerprint, directory)
}

/// Forwards connections to `target`. It resets the first after 1 byte from the client, and each
/// later one after twice as many bytes as the one before.
fn start_resetting_proxy(target: SocketAddrV4) -> SocketAddrV4 {
    let (listener, address) = bind_loopback();
    thread::spawn(move || {
        let mut limit = 1;
        for client in listener.incoming().flatten() {
            let Ok(mut server) = TcpStream::connect(target) else { continue };
            let [mut replies, mut output] = [&server, &client].map(|s| s.try_clone().unwrap());
            let forwarder = thread::spawn(move || io::copy(&mut replies, &mut output));
            _ = io::copy(&mut (&client).take(limit), &mut server).and_then(|_| server.flush());
            _ = server.shutdown(Shutdown::Both);
            _ = forwarder.join();
            SockRef::from(&client).set_linger(Some(Duration::ZERO)).unwrap();
            limit *= 2;
        }
    });
    address
}

#[test]
fn sums_and_record_survive_reset_connections() {
    let directory = tempfile::tempdir().unwrap();
    let (record_path, content) = (directory.path().join("source"), vec![42; 100_000]);
    fs::write(&record_path, &content).unwrap();
    let address = bind_loopback().1;
    let run_machine = |index: usize, address| {
        let cluster = connect_machine(index, address, FINGERPRINT, directory.path()).unwrap();
        for step in 0..100 {
            assert_eq!(cluster.sum(vec![step, index as u64]).unwrap(), [2 * step, 1]);
        }
        cluster.gather_records(&record_path).unwrap();
    };
    thread::scope(|scope| {
        scope.spawn(|| run_machine(1, start_resetting_proxy(address)));
        run_machine(0, address);
    });
    assert_eq!(fs::read(directory.path().join("machine-1.record")).unwrap(), content);
}

#[test]
fn exit_of_either_machine_fails_the_other() {
    for exiting_machine in 0..2 {
        let address = bind_loopback().1;
        let run_machine = |index| {
            let cluster = connect_machine(index, address, FINGERPRINT, Path::new("")).unwrap();
            if index != exiting_machine {
                let error = cluster.synchronize().unwrap_err().to_string();
                assert!(
                    error.contains(&format!("machine {exiting_machine} has failed")),
                    "{error}"
                );
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| run_machine(1));
            run_machine(0);
        });
    }
}

#[test]
fn different_fingerprints_fail_both_machines() {
    let address = bind_loopback().1;
    let run_machine = |index: usize| {
        let error =
            connect_machine(index, address, [index as u8; 32], Path::new("")).err().unwrap();
        assert!(error.to_string().contains("has another scenario, seed or option"), "{error}");
    };
    thread::scope(|scope| {
        scope.spawn(|| run_machine(1));
        run_machine(0);
    });
}
