//! What all pages share. `html!` escapes every value, and links are relative so that a proxy can
//! serve the pages under a path.

use maud::{DOCTYPE, Html, html};

use super::FleetView;
use crate::status::ShopStatus;

/// `refresh_s` makes the browser reload the page at that interval.
pub(super) fn render_page(
    view: &FleetView,
    title: &str,
    refresh_s: Option<u32>,
    content: Html,
) -> Html {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                @if let Some(seconds) = refresh_s { meta http-equiv="refresh" content=(seconds); }
                title { (title) " · nestgate" }
                style { (Html::from_already_escaped_const(include_str!("style.css"))) }
            }
            body {
                nav {
                    strong { "nestgate" }
                    a href="./" { "Fleet" }
                    a href="shops" { "Shops" }
                    a href="labels" { "Labels" }
                    form action="shops" {
                        input type="search" name="name" placeholder="Find a shop" aria-label="Find a shop";
                    }
                    span.note { "hubs sampled " (view.sample.time.elapsed().as_secs()) " s ago" }
                }
                main {
                    h1 { (title) }
                    @for error in &view.sample.errors { p.error { (format!("{error:#}")) } }
                    @if let Some(error) = &view.store_error {
                        p.error { "The lists of hubs and shops may be out of date: " (error) }
                    }
                    (content)
                }
            }
        }
    }
}

/// `header` separates its columns with `|`. A table without rows becomes `empty_text`.
pub(super) fn render_table(
    header: &str,
    rows: impl IntoIterator<Item = Html>,
    empty_text: &str,
) -> Html {
    let mut rows = rows.into_iter().peekable();
    html! {
        @if rows.peek().is_none() { p.note { (empty_text) } } @else {
            div.table { table {
                thead { tr { @for name in header.split('|') { th { (name) } } } }
                tbody { @for row in rows { tr { (row) } } }
            } }
        }
    }
}

pub(super) fn render_level(shop: &ShopStatus<'_>) -> Html {
    let name = shop.get_level_name();
    html! { span.level.(name.replace(' ', "-")) { (name) } }
}

pub(super) fn build_link(path: &str, parameters: &[(&str, &str)]) -> String {
    let mut query = form_urlencoded::Serializer::new(String::new());
    format!("{path}?{}", query.extend_pairs(parameters).finish())
}
