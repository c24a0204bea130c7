//! The requests that a hub, a connector, a viewer or a helpdesk operator may send to etcd.
//!
//! Each gets a new HTTP header, so that etcd cannot see other boundaries between them than this parser.

use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use crate::store::member::MAX_REQUEST_BYTES;

const MAX_HEADER_BYTES: usize = 8 << 10;
const MAX_HEADER_COUNT: usize = 32;
/// Above the base64 form of the largest request that etcd accepts.
const MAX_BODY_BYTES: usize = MAX_REQUEST_BYTES / 2 * 3;
const TRANSACTION_PATH: &str = "/v3/kv/txn";
/// With [`WRITE_PATHS`], all methods that the gateways of any release call.
const READ_PATHS: [&str; 3] = ["/v3/auth/authenticate", "/v3/kv/range", "/v3/watch"];
const WRITE_PATHS: [&str; 3] = ["/v3/kv/deleterange", "/v3/kv/put", TRANSACTION_PATH];

/// A transaction with no other inside it. Any other spelling of a field, and a repeated one, is an error.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FlatTransaction {
    compare: IgnoredAny,
    success: Vec<FlatOperation>,
    failure: Vec<FlatOperation>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct FlatOperation {
    request_range: IgnoredAny,
    request_put: IgnoredAny,
    request_delete_range: IgnoredAny,
}

/// Why a request is not passed on.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Refusal(&'static str);

impl Refusal {
    pub(super) const UNVERIFIED_DATA: Self =
        Self("this member serves no client until a majority of the members has the same data");

    /// An error in etcd's own format.
    pub(super) fn build_response(&self) -> Vec<u8> {
        let body = json!({ "message": format!("permission denied: {}", self.0) }).to_string();
        let length = body.len();
        format!(
            "HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}"
        )
        .into_bytes()
    }
}

/// Splits the bytes of one connection into requests.
pub(super) struct RequestReader {
    /// Whether to refuse every write. The client may be a former administrator, who knows all passwords.
    is_read_only: bool,
    /// The start of an incomplete request.
    input: Vec<u8>,
}

impl RequestReader {
    pub(super) fn new(is_read_only: bool) -> Self {
        Self { is_read_only, input: Vec::new() }
    }

    /// Returns the requests that `bytes` completes. After a refusal, the connection must end.
    pub(super) fn take_input(&mut self, bytes: &[u8]) -> Result<Vec<u8>, Refusal> {
        self.input.extend_from_slice(bytes);
        let mut output = Vec::new();
        while let Some(length) = copy_request(&self.input, self.is_read_only, &mut output)? {
            self.input = self.input.split_off(length);
        }
        Ok(output)
    }
}

/// Appends the first request of `input` to `output`, and returns its length; `None` if it is incomplete.
fn copy_request(
    input: &[u8],
    is_read_only: bool,
    output: &mut Vec<u8>,
) -> Result<Option<usize>, Refusal> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut headers);
    let body_start = match request.parse(&input[..input.len().min(MAX_HEADER_BYTES)]) {
        Ok(httparse::Status::Complete(length)) => length,
        Ok(httparse::Status::Partial) if input.len() < MAX_HEADER_BYTES => return Ok(None),
        _ => return Err(Refusal("a gateway must use HTTP/1.1, with at most 8 KiB of headers")),
    };
    let path = request.path.filter(|path| {
        request.method == Some("POST")
            && (READ_PATHS.contains(path) || !is_read_only && WRITE_PATHS.contains(path))
    });
    let path = path.ok_or(Refusal(match is_read_only {
        true => "a viewer or a helpdesk operator may only read keys",
        false => "a gateway may not call this method",
    }))?;
    let find_header = |name: &str| {
        let header = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
        str::from_utf8(header?.value).ok()
    };
    let length = find_header("Content-Length").and_then(|text| text.parse::<usize>().ok());
    let length = length.filter(|length| *length <= MAX_BODY_BYTES);
    let length = length.ok_or(Refusal("Content-Length is missing, or above 24 MiB"))?;
    let Some(body) = input.get(body_start..body_start + length) else { return Ok(None) };
    if path == TRANSACTION_PATH && serde_json::from_slice::<FlatTransaction>(body).is_err() {
        return Err(Refusal("a gateway's transaction may only read, put and delete keys"));
    }
    let token = find_header("Authorization").map(|token| format!("Authorization: {token}\r\n"));
    let token = token.unwrap_or_default();
    output.extend(
        format!("POST {path} HTTP/1.1\r\nHost: etcd\r\nContent-Type: application/json\r\n{token}Content-Length: {length}\r\n\r\n").bytes(),
    );
    output.extend_from_slice(body);
    Ok(Some(body_start + length))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_request(path: &str, body: &str) -> String {
        format!("POST {path} HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}", body.len())
    }

    fn filter_text(text: &str) -> Result<String, Refusal> {
        let mut reader = RequestReader::new(false);
        let outputs = text.as_bytes().chunks(7).map(|chunk| reader.take_input(chunk));
        Ok(String::from_utf8(outputs.collect::<Result<Vec<_>, _>>()?.concat()).unwrap())
    }

    #[test]
    fn nested_transaction_is_refused_in_every_spelling() {
        let flat =
            r#"{"compare":[{}],"success":[{"request_put":{}}],"failure":[{"request_range":{}}]}"#;
        assert!(filter_text(&build_request(TRANSACTION_PATH, flat)).unwrap().ends_with(flat));
        for body in [
            r#"{"success":[{"request_txn":{}}]}"#,
            r#"{"failure":[{"request_put":{}},{"requestTxn":{}}]}"#,
            r#"{"success":[{"request_put":{},"request\u005ftxn":{}}]}"#,
            r#"{"Success":[{"request_txn":{}}]}"#,
            r#"{"success":[],"success":[{"request_put":{}}]}"#,
            r#"{} {"success":[{"request_txn":{}}]}"#,
        ] {
            filter_text(&build_request(TRANSACTION_PATH, body)).unwrap_err();
        }
    }

    #[test]
    fn other_methods_and_protocols_are_refused() {
        for path in ["/v3beta/kv/txn", "/v3/kv/txn?", "/v3/kv/compaction", "/v3/lease/grant"] {
            filter_text(&build_request(path, "{}")).unwrap_err();
        }
        filter_text("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap_err();
        filter_text("POST /v3/kv/put HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n").unwrap_err();
        filter_text("POST /v3/kv/put HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n").unwrap_err();
        filter_text(&format!("POST /{}", "a".repeat(MAX_HEADER_BYTES))).unwrap_err();
    }

    #[test]
    fn only_the_token_and_the_body_reach_etcd() {
        let request = "POST /v3/kv/put HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\
            authorization: abc\r\nContent-Length: 2\r\n\r\n{}";
        let expected = "POST /v3/kv/put HTTP/1.1\r\nHost: etcd\r\nContent-Type: application/json\r\n\
            Authorization: abc\r\nContent-Length: 2\r\n\r\n{}";
        assert_eq!(filter_text(&request.repeat(2)).unwrap(), expected.repeat(2));
    }
}
