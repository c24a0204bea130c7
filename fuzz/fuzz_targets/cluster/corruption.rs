//! Changes messages after a gateway has encoded them, and before it encrypts them.

use std::cell::RefCell;

use arbitrary::Arbitrary;
use nestgate_wire::fuzzing::PLAINTEXT_HOOK;

/// The end of the type name of each kind of plaintext. The tuple is a chunk header.
const TYPE_NAMES: [&str; 7] =
    ["::Feedback", "::Message", "ControlMessage", "DatagramHeader", "HandshakeParameters", "u32)", "Packet"];

thread_local! {
    static PENDING: RefCell<Vec<Corruption>> = const { RefCell::new(Vec::new()) };
}

/// One change to consecutive messages of one type.
#[derive(Arbitrary, Debug)]
pub struct Corruption {
    type_index: u8,
    skip_count: u8,
    repeat_count: u8,
    /// The index of a byte or, for `Change::Varint`, of a varint.
    position: u8,
    change: Change,
}

#[derive(Arbitrary, Debug)]
enum Change {
    Byte(u8),
    Bytes(Vec<u8>),
    /// The value is `2^exponent + offset`, which finds the edges of integer types.
    Varint {
        exponent: u8,
        offset: i8,
    },
}

/// Starts a run.
pub fn reset(first: Option<Corruption>) {
    PLAINTEXT_HOOK.get_or_init(|| corrupt_message);
    PENDING.set(first.into_iter().collect());
}

pub fn add(corruption: Corruption) {
    PENDING.with_borrow_mut(|pending| pending.push(corruption));
}

fn corrupt_message(type_name: &'static str, buffer: &mut Vec<u8>, start: usize) {
    PENDING.with_borrow_mut(|pending| {
        pending.retain_mut(|corruption| {
            if !type_name
                .ends_with(TYPE_NAMES[usize::from(corruption.type_index) % TYPE_NAMES.len()])
            {
                return true;
            }
            if corruption.skip_count % 32 > 0 {
                corruption.skip_count -= 1;
                return true;
            }
            let mut message = buffer.split_off(start);
            let length = message.len();
            corruption.apply(&mut message);
            // The packets of a batch must keep their size.
            if type_name == "Packet" {
                message.resize(length, 0);
            }
            buffer.extend(message);
            corruption.repeat_count = corruption.repeat_count.saturating_sub(16);
            corruption.repeat_count > 0
        });
    });
}

impl Corruption {
    fn apply(&self, message: &mut Vec<u8>) {
        let position = usize::from(self.position);
        let tail = position % message.len().max(1)..;
        match &self.change {
            Change::Byte(byte) => message[tail].iter_mut().take(1).for_each(|old| *old = *byte),
            Change::Bytes(bytes) => {
                message[tail].iter_mut().zip(bytes).for_each(|(old, new)| *old = *new)
            }
            Change::Varint { exponent, offset } => {
                let mut varints = Vec::from_iter(message.split_inclusive(|byte| byte & 0x80 == 0));
                let value = 1u64
                    .unbounded_shl(u32::from(exponent % 65))
                    .wrapping_add_signed((*offset).into());
                let mut replacement = Vec::new();
                let group_count = (value | 1).ilog2() / 7 + 1;
                for group in 0..group_count {
                    let continuation = u8::from(group + 1 < group_count) << 7;
                    replacement.push((value >> (7 * group)) as u8 & 0x7f | continuation);
                }
                if let Some(index) = position.checked_rem(varints.len()) {
                    varints[index] = &replacement;
                }
                *message = varints.concat();
            }
        }
    }
}
