//! etcd's users and roles. Its JSON interface takes no user from a certificate, so each client
//! also has a password, which it exchanges for a token.

use std::path::Path;
use std::sync::PoisonError;

use anyhow::Context;
use base64::Engine;
use nestgate_wire::PublicKey;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::{Value, json};

use super::{
    BASE64, ErrorResponse, EtcdBackend, KEY_PREFIX, RESPONSE_TIMEOUT, encode_key, encode_range,
};
use crate::config::{EtcdConfig, read_key_file, write_private_file};
use crate::store::requests::REQUEST_PREFIX;
use crate::store::{
    ACKNOWLEDGEMENT_PREFIX, BASE_PREFIX, CLAIM_PREFIX, CLIENT_AUTHORITY_NAME, ENROLLMENT_KEY,
    POLICY_KEY,
};

/// The operator and the members, who may do anything.
pub(in crate::store) const OPERATOR_USER: &str = "nestgate-operator";
/// Hubs and connectors. It is also the name of their role.
const GATEWAY_USER: &str = "nestgate-gateway";

/// The role of viewers and helpdesk operators, each of whom is a user.
const READER_ROLE: &str = "nestgate-reader";

/// The content of a login file, which is `USER:PASSWORD`.
pub(in crate::store) struct Login {
    pub(in crate::store) user: String,
    pub(in crate::store) password: String,
}

impl EtcdConfig {
    /// Whether the certificate is from another authority than that of `nestgate init`.
    pub(in crate::store) fn is_external(&self) -> bool {
        let name = CLIENT_AUTHORITY_NAME.as_bytes();
        CertificateDer::from_pem_file(&self.certificate_file)
            .is_ok_and(|der| !der.windows(name.len()).any(|it| it == name))
    }
}

impl Login {
    /// Reads the login file beside the client's key, if there is one.
    pub(in crate::store) fn load(config: &EtcdConfig) -> anyhow::Result<Option<Self>> {
        let path = config.get_login_file();
        if !path.exists() {
            return Ok(None);
        }
        let text: String = read_key_file(&path)?;
        let parts = text.trim().split_once(':');
        let (user, password) =
            parts.with_context(|| format!("{}: expected USER:PASSWORD", path.display()))?;
        // The login would turn on authentication for the other clients of an external cluster too.
        let is_leftover = [OPERATOR_USER, GATEWAY_USER].contains(&user) && config.is_external();
        Ok((!is_leftover).then(|| Self { user: user.to_owned(), password: password.to_owned() }))
    }

    pub(in crate::store) fn save(&self, path: &Path) -> anyhow::Result<()> {
        write_private_file(path, &format!("{}:{}", self.user, self.password))
    }

    /// The login of the viewer or the helpdesk operator with `key`, which reveals no other login.
    pub(in crate::store) fn derive_reader_login(&self, key: &PublicKey) -> Self {
        let user = format!("{READER_ROLE}-{}", crate::store::hash_to_hex(&key.signing));
        let password = crate::store::hash_to_hex([&*self.password, &user].concat().as_bytes());
        Self { user, password }
    }

    /// The gateways' login, which is a hash of the operator's.
    pub(in crate::store) fn derive_gateway_login(&self) -> Self {
        let password = crate::store::hash_to_hex(self.password.as_bytes());
        Self { user: GATEWAY_USER.to_owned(), password }
    }
}

impl EtcdBackend {
    /// Calls `send` with the last token, and again with a new one if the member refuses. A member
    /// discards its tokens when it restarts.
    pub(super) fn send_with_token<T>(
        &self,
        endpoint: &str,
        send: impl Fn(&str) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let credentials = self.credentials.get_current();
        let Some(login) = &credentials.login else { return send("") };
        match self.get_token().map(|token| send(&token)) {
            Some(Err(error)) if error.is::<ErrorResponse>() => {}
            Some(result) => return result.inspect_err(|_| self.set_token(None)),
            None => {}
        }
        let request = json!({ "name": login.user, "password": login.password });
        let response = self.post_request(
            endpoint,
            "auth/authenticate",
            &request,
            "",
            RESPONSE_TIMEOUT,
            RESPONSE_TIMEOUT,
        );
        let token = match response {
            Err(error) if error.to_string().contains("authentication is not enabled") => {
                String::new()
            }
            response => {
                let response: Value = serde_json::from_slice(&response?.read_to_vec()?)?;
                response["token"].as_str().context("the response has no token")?.to_owned()
            }
        };
        self.set_token(Some(token.clone()));
        send(&token)
    }

    /// Creates the users and the gateways' role, unless that is done. Concurrent and interrupted
    /// calls are harmless.
    pub(super) fn enable_authentication(&self) -> anyhow::Result<()> {
        let credentials = self.credentials.get_current();
        let Some(login) = credentials.login.as_ref().filter(|login| login.user == OPERATOR_USER)
        else {
            return Ok(());
        };
        self.call_method("kv/range", &json!({ "key": encode_key(POLICY_KEY), "keys_only": true }))?;
        if self.get_token().is_some_and(|token| !token.is_empty()) {
            return Ok(());
        }
        for role in ["root", GATEWAY_USER] {
            self.add_if_absent("role", &json!({ "name": role }))?;
        }
        for (access, permission) in [
            ("READ", encode_range("state/")),
            ("READ", encode_range(BASE_PREFIX)),
            ("READWRITE", encode_range(ACKNOWLEDGEMENT_PREFIX)),
            ("READWRITE", encode_range(CLAIM_PREFIX)),
            ("READWRITE", encode_range(REQUEST_PREFIX)),
            ("READWRITE", json!({ "key": encode_key(ENROLLMENT_KEY) })),
        ] {
            self.grant_permission(GATEWAY_USER, access, permission)?;
        }
        // etcd requires a user named `root`.
        for (user, password, role) in [
            ("root", &login.password, "root"),
            (OPERATOR_USER, &login.password, "root"),
            (GATEWAY_USER, &login.derive_gateway_login().password, GATEWAY_USER),
        ] {
            self.add_if_absent("user", &json!({ "name": user, "password": password }))?;
            self.call_method("auth/user/grant", &json!({ "user": user, "role": role }))?;
        }
        self.call_method("auth/enable", &json!({})).map(drop)
    }

    /// Creates a user who can read all of the store, and write nothing.
    pub(in crate::store) fn add_reader(
        &self,
        Login { user, password }: &Login,
    ) -> anyhow::Result<()> {
        // Release 0.2.1 created the gateways' role without it.
        self.grant_permission(GATEWAY_USER, "READWRITE", encode_range(REQUEST_PREFIX))?;
        self.add_if_absent("role", &json!({ "name": READER_ROLE }))?;
        let range_end = BASE64.encode(format!("{}0", KEY_PREFIX.trim_end_matches('/')));
        let range = json!({ "key": encode_key(""), "range_end": range_end });
        self.grant_permission(READER_ROLE, "READ", range)?;
        self.add_if_absent("user", &json!({ "name": user, "password": password }))?;
        self.call_method("auth/user/grant", &json!({ "user": user, "role": READER_ROLE })).map(drop)
    }

    /// Deletes `user`, if it exists.
    pub(in crate::store) fn delete_user(&self, user: &str) -> anyhow::Result<()> {
        match self.call_method("auth/user/delete", &json!({ "name": user })) {
            Err(error) if error.to_string().contains("user name not found") => Ok(()),
            result => result.map(drop),
        }
    }

    fn grant_permission(&self, role: &str, access: &str, mut range: Value) -> anyhow::Result<()> {
        range["permType"] = access.into();
        self.call_method("auth/role/grant", &json!({ "name": role, "perm": range })).map(drop)
    }

    /// `kind` is `user` or `role`.
    fn add_if_absent(&self, kind: &str, request: &Value) -> anyhow::Result<()> {
        let is_listed = || {
            let response = self.call_method(&format!("auth/{kind}/list"), &json!({}));
            response.is_ok_and(|it| {
                it[format!("{kind}s")]
                    .as_array()
                    .is_some_and(|names| names.contains(&request["name"]))
            })
        };
        if !is_listed()
            && let Err(error) = self.call_method(&format!("auth/{kind}/add"), request)
            && !is_listed()
        {
            return Err(error);
        }
        Ok(())
    }

    fn get_token(&self) -> Option<String> {
        self.token.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn set_token(&self, token: Option<String>) {
        *self.token.lock().unwrap_or_else(PoisonError::into_inner) = token;
    }
}
