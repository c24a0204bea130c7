//! The report as one self-contained page. The page's script puts all text into text nodes.

use serde_json::json;

use super::Report;

const TEMPLATE: &str = include_str!("page.html");
const SCRIPT: &str = include_str!("page.js");

pub(super) fn render_page(report: &Report) -> serde_json::Result<String> {
    let invariants = report.invariants.iter().map(|invariant| {
        json!({
            "title": format!("{}. {}", invariant.number, invariant.title),
            "violation_count": invariant.violation_count,
            "examples": Vec::from_iter(invariant.examples.iter().map(ToString::to_string)),
        })
    });
    let summary = json!({
        "title": report.format_title(),
        "theme": report.theme,
        "verdict": report.verdict,
        "exit_status": report.exit_status,
        "invariants": Vec::from_iter(invariants),
        "rows": report.list_rows(),
        "flow_timelines": report.list_flow_timelines(),
        "notes": report.list_notes(),
        "faults": report.faults,
        "link_changes": report.link_changes,
    });
    // Serializing the timelines directly keeps their f32 values short.
    let data = serde_json::to_string(&(summary, &report.timelines))?;
    // Without `<`, no text can end the script element that holds the data.
    let data = data.replace('<', "\\u003c");
    Ok(TEMPLATE.replacen("{{script}}", SCRIPT, 1).replacen("{{data}}", &data, 1))
}
