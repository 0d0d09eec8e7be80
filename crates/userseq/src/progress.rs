//! Progress indicators. They are drawn on standard error, only when it is a terminal, and erased when dropped.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const REDRAW_INTERVAL: Duration = Duration::from_millis(100);

/// Starts a bar for work of `total` units. The message is shown after the bar.
pub fn start_bar(label: &'static str, total: u64) -> ProgressBar {
    start_indicator(ProgressBar::new(total), label, "{prefix} {bar:30.cyan} {percent:>3}% {msg} ({eta} left)")
}

/// Starts a spinner for work of unknown size. The message is shown after the label.
pub fn start_spinner(label: &'static str) -> ProgressBar {
    start_indicator(ProgressBar::new_spinner(), label, "{spinner:.cyan} {prefix} {msg} ({elapsed})")
}

fn start_indicator(indicator: ProgressBar, label: &'static str, template: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates of this module are valid");
    let indicator = indicator.with_style(style).with_prefix(label).with_finish(ProgressFinish::AndClear);
    if !indicator.is_hidden() {
        indicator.enable_steady_tick(REDRAW_INTERVAL);
    }
    indicator
}
