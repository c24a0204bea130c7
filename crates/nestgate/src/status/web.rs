//! `nestgate web`: read-only pages about the fleet, from a sample of the hubs that a thread renews.

mod fleet_pages;
mod layout;
mod load_plot;
mod shop_page;

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, PoisonError, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use nestgate_control::config::{ConfigFile, OperatorConfig};
use nestgate_runtime::admin::http::{Request, Response, start_server};

use super::sampler::{Sample, Sampler};
use crate::output::print_line;

/// The time between samples of the hubs, which is that between a shop's reports.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The time between reads of the policy and the inventory, whose signatures take a while to verify.
const STORE_INTERVAL: Duration = Duration::from_secs(60);
/// Requests that are served at once. A browser opens up to six connections, some of them idle.
const THREAD_COUNT: usize = 16;

#[derive(clap::Args)]
pub(crate) struct WebArguments {
    /// The operator's configuration file. The command does not read the signing key.
    #[arg(long, value_name = "FILE", default_value = "operator.toml")]
    config: PathBuf,
    /// The address to listen on. HTTP is not encrypted, so other hosts should come through a TLS proxy.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9470")]
    listen: SocketAddr,
}

/// What the pages show.
struct FleetView {
    sampler: Arc<Sampler>,
    sample: Sample,
    /// Why the latest read of the store failed.
    store_error: Option<String>,
}

pub(super) fn serve_pages(arguments: &WebArguments) -> anyhow::Result<ExitCode> {
    let config = OperatorConfig::load(&arguments.config)?;
    let mut sampler = Arc::new(Sampler::for_fleet(&config, None)?);
    let token = sampler.token.clone().with_context(|| {
        format!("{} needs a metrics_token_file, the pages' password", arguments.config.display())
    })?;
    let listener = TcpListener::bind(arguments.listen)
        .with_context(|| format!("cannot listen on {}", arguments.listen))?;
    let address = listener.local_addr()?;
    let create_view = |sampler: &Arc<Sampler>, store_error| {
        Arc::new(FleetView { sampler: sampler.clone(), sample: sampler.take_sample(), store_error })
    };
    let view = Arc::new(RwLock::new(create_view(&sampler, None)));
    let served_view = view.clone();
    start_server(
        Arc::new(listener),
        Some(token),
        None,
        THREAD_COUNT,
        Default::default(),
        move |request| {
            let view = served_view.read().unwrap_or_else(PoisonError::into_inner).clone();
            Ok(handle_request(request, &view))
        },
    )?;
    print_line(format_args!(
        "serving http://{address}/; log in with any name, and the token of metrics_token_file as the password"
    ))?;
    let (mut read_at, mut store_error) = (Instant::now(), None);
    loop {
        thread::sleep(SAMPLE_INTERVAL);
        if read_at.elapsed() >= STORE_INTERVAL {
            let result = Sampler::for_fleet(&config, None).map(|it| sampler = Arc::new(it));
            (read_at, store_error) = (Instant::now(), result.err().map(|it| format!("{it:#}")));
        }
        let next_view = create_view(&sampler, store_error.clone());
        *view.write().unwrap_or_else(PoisonError::into_inner) = next_view;
    }
}

fn handle_request(request: &Request, view: &FleetView) -> Response {
    let page = match request.route.as_str() {
        "GET /" => Ok(fleet_pages::render_overview(view)),
        "GET /labels" => fleet_pages::render_label_page(view, request),
        "GET /shops" => Ok(fleet_pages::render_shop_list(view, request)),
        "GET /shop" => shop_page::render_shop(view, request),
        _ => {
            return Response::from_error(
                "404 Not Found",
                "expected GET /, /labels, /shops or /shop",
            );
        }
    };
    match page {
        Ok(page) => Response::new("text/html; charset=utf-8", page.into_string()),
        Err(error) => Response::from_error("400 Bad Request", error),
    }
}
