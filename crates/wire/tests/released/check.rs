//! Compares messages with their released bytes. The crates that define the messages include it.

/// `samples` has two lines for each message: its record in hexadecimal, and its `Debug` form.
/// An appended field adds its zero value to the second line. The first line never changes.
pub(crate) fn assert_released_records<T>(samples: &str)
where
    T: serde::Serialize + serde::de::DeserializeOwned + std::fmt::Debug,
{
    let lines: Vec<_> = samples.lines().collect();
    assert!(!lines.is_empty() && lines.len().is_multiple_of(2));
    for [hexadecimal, expected] in lines.as_chunks().0 {
        let parse_byte = |byte| u8::from_str_radix(byte, 16).expect("a hexadecimal byte");
        let released: Vec<_> = hexadecimal.split(' ').map(parse_byte).collect();
        let Ok((Some(message), [])) = nestgate_wire::split_record::<T>(&released) else {
            panic!("cannot decode {expected}");
        };
        assert_eq!(format!("{message:?}"), *expected);
        let mut body = Vec::new();
        nestgate_wire::encode_message(&message, &mut body);
        assert!(body.starts_with(&released[1..]), "{expected}");
    }
}
