//! The BPF map and socket filter of a [`ReceiveRing`](super::ReceiveRing). The constants are from
//! `linux/bpf.h`.

use std::io;
use std::mem::offset_of;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use super::{HEADER_SIZE, RECORD_SIZES, Record};
use crate::socket::check_result;

const BPF_MAP_CREATE: i32 = 0;
const BPF_PROG_LOAD: i32 = 5;
const BPF_MAP_TYPE_RINGBUF: u32 = 27;
const BPF_PROG_TYPE_SOCKET_FILTER: u32 = 1;
const BPF_PSEUDO_MAP_FD: u8 = 1;
const BPF_HDR_START_NET: i32 = 1;

/// Opcodes. The operand of a jump or of `MOVE_VALUE` is the immediate value.
const MOVE_VALUE: u8 = 0xb7;
const MOVE_REGISTER: u8 = 0xbf;
const ADD_VALUE: u8 = 0x07;
const LOAD_WIDE_VALUE: u8 = 0x18;
const LOAD_32: u8 = 0x61;
const STORE_16: u8 = 0x6b;
const STORE_32: u8 = 0x63;
const STORE_64: u8 = 0x7b;
const STORE_VALUE_16: u8 = 0x6a;
const JUMP_IF_EQUAL: u8 = 0x15;
const JUMP_IF_NOT_EQUAL: u8 = 0x55;
const JUMP_IF_GREATER: u8 = 0x25;
const JUMP_IF_LESS: u8 = 0xa5;
const CALL: u8 = 0x85;
const EXIT: u8 = 0x95;

/// Helper functions.
const SKB_LOAD_BYTES: i32 = 26;
const SKB_LOAD_BYTES_RELATIVE: i32 = 68;
const RINGBUF_RESERVE: i32 = 131;
const RINGBUF_SUBMIT: i32 = 132;
const KTIME_GET_TAI_NS: i32 = 208;

/// Offsets in `struct __sk_buff`.
const PACKET_LENGTH: usize = 0;
const PACKET_INTERFACE_INDEX: usize = 36;
const PACKET_SEGMENT_SIZE: usize = 176;

/// Registers. A helper takes its arguments in 1 to 5, and preserves 6 to 9.
const RESULT: u8 = 0;
const PACKET: u8 = 6;
const RECORD: u8 = 7;
const LENGTH: u8 = 8;

/// `struct bpf_insn`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Instruction {
    opcode: u8,
    registers: u8,
    offset: i16,
    value: i32,
}

/// The first fields of `union bpf_attr` for `BPF_PROG_LOAD`.
#[repr(C)]
struct LoadAttributes {
    program_type: u32,
    instruction_count: u32,
    instructions: u64,
    license: u64,
}

pub(super) fn create_map(size: usize) -> io::Result<OwnedFd> {
    // SAFETY: the attributes are the map's type, key size, value size and bytes.
    unsafe { create_object(BPF_MAP_CREATE, &[BPF_MAP_TYPE_RINGBUF, 0, 0, size as u32]) }
}

pub(super) fn load_filter(map: &OwnedFd, is_ipv6: bool) -> io::Result<OwnedFd> {
    let instructions = build_filter(map, is_ipv6);
    let attributes = LoadAttributes {
        program_type: BPF_PROG_TYPE_SOCKET_FILTER,
        instruction_count: instructions.len() as u32,
        instructions: instructions.as_ptr() as u64,
        license: c"MIT OR Apache-2.0".as_ptr() as u64,
    };
    // SAFETY: both addresses are valid during the call.
    unsafe { create_object(BPF_PROG_LOAD, &attributes) }
}

/// # Safety
/// `command` returns a descriptor, and the addresses in `attributes` are valid for it.
unsafe fn create_object<T>(command: i32, attributes: &T) -> io::Result<OwnedFd> {
    // SAFETY: the kernel only reads `attributes`, and nothing else owns the new descriptor.
    unsafe {
        let result = libc::syscall(libc::SYS_bpf, command, attributes, size_of::<T>());
        Ok(OwnedFd::from_raw_fd(check_result(result as i32)? as i32))
    }
}

/// The socket never keeps a packet, so a full ring drops it like a full socket buffer.
fn build_filter(map: &OwnedFd, is_ipv6: bool) -> Vec<Instruction> {
    let exit = [move_value(RESULT, 0), encode_instruction(EXIT, 0, 0, 0, 0)];
    let write_record = [
        &[move_register(RECORD, RESULT)][..],
        &[encode_instruction(STORE_VALUE_16, RECORD, 0, offset_of!(Record, length), 0)],
        &build_copy(is_ipv6),
        &[move_register(1, RECORD), move_value(2, 0), call_helper(RINGBUF_SUBMIT)],
    ];
    let mut filter = vec![
        move_register(PACKET, 1),
        encode_instruction(LOAD_32, LENGTH, PACKET, PACKET_LENGTH, 0),
    ];
    for size in RECORD_SIZES.map(|size| size - HEADER_SIZE) {
        let reserve_record = [
            encode_instruction(LOAD_WIDE_VALUE, 1, BPF_PSEUDO_MAP_FD, 0, map.as_raw_fd()),
            encode_instruction(0, 0, 0, 0, 0),
            move_value(2, size as i32),
            move_value(3, 0),
            call_helper(RINGBUF_RESERVE),
        ];
        let block = [
            &reserve_record[..],
            &skip_block(JUMP_IF_EQUAL, RESULT, 0, &write_record.concat()),
            &exit,
        ];
        let max_length = (size - offset_of!(Record, udp_header)) as i32;
        filter.extend(skip_block(JUMP_IF_GREATER, LENGTH, max_length, &block.concat()));
    }
    filter.extend(exit);
    filter
}

/// Copies the packet, which starts at its UDP header, to the record.
fn build_copy(is_ipv6: bool) -> Vec<Instruction> {
    let prepare_load = |packet_offset, record_offset: usize| {
        [
            move_register(1, PACKET),
            move_value(2, packet_offset),
            move_register(3, RECORD),
            encode_instruction(ADD_VALUE, 3, 0, 0, record_offset as i32),
        ]
    };
    let store_fields = [
        call_helper(KTIME_GET_TAI_NS),
        encode_instruction(STORE_64, RECORD, RESULT, offset_of!(Record, tai_nanos), 0),
        encode_instruction(STORE_16, RECORD, LENGTH, offset_of!(Record, length), 0),
        encode_instruction(LOAD_32, RESULT, PACKET, PACKET_SEGMENT_SIZE, 0),
        encode_instruction(STORE_16, RECORD, RESULT, offset_of!(Record, segment_size), 0),
        encode_instruction(LOAD_32, RESULT, PACKET, PACKET_INTERFACE_INDEX, 0),
        encode_instruction(STORE_32, RECORD, RESULT, offset_of!(Record, interface_index), 0),
    ];
    let (address_offset, address_length) = if is_ipv6 { (8, 16) } else { (12, 4) };
    let copy_addresses = [
        &prepare_load(address_offset, offset_of!(Record, addresses))[..],
        &[move_value(4, 2 * address_length), move_value(5, BPF_HDR_START_NET)],
        &[call_helper(SKB_LOAD_BYTES_RELATIVE)],
        &skip_block(JUMP_IF_NOT_EQUAL, RESULT, 0, &store_fields),
    ];
    let start = offset_of!(Record, udp_header);
    let copy_packet = [
        &prepare_load(0, start)[..],
        &[move_register(4, LENGTH), call_helper(SKB_LOAD_BYTES)],
        &skip_block(JUMP_IF_NOT_EQUAL, RESULT, 0, &copy_addresses.concat()),
    ];
    // The verifier requires a length above zero.
    skip_block(JUMP_IF_LESS, LENGTH, 1, &copy_packet.concat())
}

/// Prefixes `block` with a conditional jump to its end.
fn skip_block(jump: u8, register: u8, value: i32, block: &[Instruction]) -> Vec<Instruction> {
    [&[encode_instruction(jump, register, 0, block.len(), value)], block].concat()
}

fn move_value(destination: u8, value: i32) -> Instruction {
    encode_instruction(MOVE_VALUE, destination, 0, 0, value)
}

fn move_register(destination: u8, source: u8) -> Instruction {
    encode_instruction(MOVE_REGISTER, destination, source, 0, 0)
}

fn call_helper(helper: i32) -> Instruction {
    encode_instruction(CALL, 0, 0, 0, helper)
}

fn encode_instruction(
    opcode: u8,
    destination: u8,
    source: u8,
    offset: usize,
    value: i32,
) -> Instruction {
    let registers = source << 4 | destination;
    let registers = if cfg!(target_endian = "big") { registers.rotate_left(4) } else { registers };
    Instruction { opcode, registers, offset: offset as i16, value }
}
