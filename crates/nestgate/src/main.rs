//! The `nestgate` command line.

fn main() {}
