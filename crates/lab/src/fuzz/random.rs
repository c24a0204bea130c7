//! What the generators of scenarios share.

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

/// Appends a formatted line to the generator's text.
macro_rules! add_line {
    ($generator:expr, $($arguments:tt)*) => {{
        let line = format!($($arguments)*);
        $generator.text.extend([&line, "\n"]);
    }};
}
pub(super) use add_line;

pub(super) trait Draw {
    fn get_rng(&mut self) -> &mut Xoshiro256PlusPlus;

    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        options[self.get_rng().random_range(0..options.len())]
    }

    /// Draws from the log-uniform distribution, rounded to three decimals.
    fn draw(&mut self, min: f64, max: f64) -> f64 {
        (min * (max / min).powf(self.get_rng().random()) * 1e3).round() / 1e3
    }
}
