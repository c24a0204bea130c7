//! The XDP program that redirects a hub's packets to its `AF_XDP` sockets. It is 27 instructions, so
//! it is assembled here and the build needs no BPF compiler. Constants are from `linux/bpf.h`.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use super::{XdpSocket, check_result};

const MAP_CREATE: u32 = 0;
const MAP_UPDATE_ELEM: u32 = 2;
const PROG_LOAD: u32 = 5;
const LINK_CREATE: u32 = 28;
const MAP_TYPE_XSKMAP: u32 = 17;
const PROG_TYPE_XDP: u32 = 6;
const ATTACH_TYPE_XDP: u32 = 37;
const FUNCTION_REDIRECT_MAP: i32 = 51;
const ACTION_PASS: i32 = 2;
/// `XDP_FLAGS_SKB_MODE`. In native mode, a veth interface makes its peer give up GSO, and no other
/// driver has been tested.
const GENERIC_MODE: u32 = 2;

/// Redirects unfragmented IPv4 UDP packets for port `first_port + i` that arrive on queue `i` to
/// `sockets[i]`, until the result is closed. Everything else goes to the kernel's stack.
pub(crate) fn attach_xdp_program(
    interface_index: u32,
    first_port: u16,
    sockets: &[XdpSocket],
) -> io::Result<OwnedFd> {
    let map = create_object(MAP_CREATE, &[MAP_TYPE_XSKMAP, 4, 4, sockets.len() as u32])?;
    for (queue_index, socket) in (0u32..).zip(sockets) {
        let descriptor = socket.as_raw_fd();
        let (key, value) = (split_pointer(&queue_index), split_pointer(&descriptor));
        call_bpf(MAP_UPDATE_ELEM, [[map.as_raw_fd() as u32, 0], key, value].as_flattened())?;
    }
    let instructions = assemble_program(first_port, map.as_raw_fd());
    let header = [PROG_TYPE_XDP, instructions.len() as u32];
    let attributes = [header, split_pointer(&instructions[..]), split_pointer(c"MIT")];
    let program = create_object(PROG_LOAD, attributes.as_flattened())?;
    create_object(
        LINK_CREATE,
        &[program.as_raw_fd() as u32, interface_index, ATTACH_TYPE_XDP, GENERIC_MODE],
    )
}

/// `struct bpf_insn`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    immediate: i32,
}

fn assemble_program(first_port: u16, map_descriptor: i32) -> Vec<Instruction> {
    const LOAD_U8: u8 = 0x71;
    const LOAD_U16: u8 = 0x69;
    const LOAD_U32: u8 = 0x61;
    const LOAD_WIDE: u8 = 0x18;
    const MOVE: u8 = 0xb7;
    const MOVE_REGISTER: u8 = 0xbf;
    const ADD: u8 = 0x07;
    const FROM_BIG_ENDIAN: u8 = 0xdc;
    const CALL: u8 = 0x85;
    const EXIT: u8 = 0x95;
    // Each jump goes to the last instruction.
    const JUMP_IF_ABOVE_REGISTER: u8 = 0x2d;
    const JUMP_IF_NOT_REGISTER: u8 = 0x5d;
    const JUMP_IF_NOT: u8 = 0x55;
    const JUMP_IF_ABOVE: u8 = 0x25;
    const JUMP_IF_ANY_BIT: u8 = 0x45;
    // (code, destination register, source register, offset, immediate)
    let rows: [(u8, u8, u8, i16, i32); _] = [
        (MOVE, 0, 0, 0, ACTION_PASS),
        // Registers 2 and 3: the frame's start and end. The three headers take 42 bytes.
        (LOAD_U32, 2, 1, 0, 0),
        (LOAD_U32, 3, 1, 4, 0),
        (MOVE_REGISTER, 4, 2, 0, 0),
        (ADD, 4, 0, 0, 42),
        (JUMP_IF_ABOVE_REGISTER, 4, 3, 0, 0),
        // EtherType, IP version and header length, fragment fields, protocol.
        (LOAD_U16, 4, 2, 12, 0),
        (JUMP_IF_NOT, 4, 0, 0, 0x0800u16.to_be().into()),
        (LOAD_U8, 4, 2, 14, 0),
        (JUMP_IF_NOT, 4, 0, 0, 0x45),
        (LOAD_U16, 4, 2, 20, 0),
        (JUMP_IF_ANY_BIT, 4, 0, 0, 0x3fffu16.to_be().into()),
        (LOAD_U8, 4, 2, 23, 0),
        (JUMP_IF_NOT, 4, 0, 0, libc::IPPROTO_UDP),
        // The IP length: a GSO batch on a virtual interface is left to the UDP socket.
        (LOAD_U16, 4, 2, 16, 0),
        (FROM_BIG_ENDIAN, 4, 0, 0, 16),
        (JUMP_IF_ABOVE, 4, 0, 0, 1500),
        // The destination port must be that of the queue's worker.
        (LOAD_U16, 4, 2, 36, 0),
        (FROM_BIG_ENDIAN, 4, 0, 0, 16),
        (ADD, 4, 0, 0, -i32::from(first_port)),
        (LOAD_U32, 2, 1, 16, 0),
        (JUMP_IF_NOT_REGISTER, 4, 2, 0, 0),
        // Source register 1 marks the immediate as a map's descriptor.
        (LOAD_WIDE, 1, 1, 0, map_descriptor),
        (0, 0, 0, 0, 0),
        (MOVE, 3, 0, 0, ACTION_PASS),
        (CALL, 0, 0, 0, FUNCTION_REDIRECT_MAP),
        (EXIT, 0, 0, 0, 0),
    ];
    let encode = |(index, &(code, destination, source, offset, immediate)): (
        usize,
        &(u8, u8, u8, i16, i32),
    )| {
        let is_jump = code & 7 == 5 && ![CALL, EXIT].contains(&code);
        let offset = if is_jump { (rows.len() - 2 - index) as i16 } else { offset };
        let registers = if cfg!(target_endian = "little") {
            source << 4 | destination
        } else {
            destination << 4 | source
        };
        Instruction { code, registers, offset, immediate }
    };
    rows.iter().enumerate().map(encode).collect()
}

/// The two words of a 64-bit pointer field.
fn split_pointer<T: ?Sized>(value: &T) -> [u32; 2] {
    let address = std::ptr::from_ref(value).expose_provenance() as u64;
    let words = [address as u32, (address >> 32) as u32];
    if cfg!(target_endian = "little") { words } else { [words[1], words[0]] }
}

#[expect(unsafe_code)]
fn create_object(command: u32, attributes: &[u32]) -> io::Result<OwnedFd> {
    let descriptor = call_bpf(command, attributes)?;
    // SAFETY: the command has returned a new descriptor.
    Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) })
}

/// `attributes` are the first fields of `union bpf_attr`. The kernel takes the others as zero.
#[expect(unsafe_code)]
fn call_bpf(command: u32, attributes: &[u32]) -> io::Result<usize> {
    // SAFETY: the commands of this module only read `attributes` and the memory that it points to.
    let result = unsafe {
        libc::syscall(libc::SYS_bpf, command, attributes.as_ptr(), size_of_val(attributes))
    };
    check_result(result as i32)
}
