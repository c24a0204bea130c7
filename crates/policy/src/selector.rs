//! The fields by which both access rules and breakout rules select flows.

/// Defines a rule with the common fields after its own, and the method that matches them.
/// `#[serde(flatten)]` cannot share them, because it does not support `deny_unknown_fields`.
macro_rules! define_rule {
    ($(#[$attribute:meta])* pub struct $rule:ident { $($fields:tt)* }) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct $rule {
            /// Its name in the output of `nestgate explain`.
            #[serde(default, skip_serializing_if = "Option::is_none")]
            pub name: Option<String>,
            $($fields)*
            /// Matches the IP protocol.
            #[serde(default, skip_serializing_if = "Option::is_none")]
            pub protocol: Option<$crate::Protocol>,
            /// Matches the port that the opener connected or sent to.
            #[serde(default, skip_serializing_if = "Vec::is_empty")]
            #[serde(deserialize_with = "crate::syntax::deserialize_selector")]
            pub ports: Vec<$crate::PortRange>,
            /// Matches the address in the data centre or on the internet.
            #[serde(default, skip_serializing_if = "Vec::is_empty")]
            #[serde(deserialize_with = "crate::syntax::deserialize_prefix_selector")]
            pub prefixes: Vec<ipnet::IpNet>,
            /// Matches the shop's group.
            #[serde(default, skip_serializing_if = "Vec::is_empty")]
            #[serde(deserialize_with = "crate::syntax::deserialize_selector")]
            pub groups: Vec<String>,
        }

        impl $rule {
            /// `remote` is the flow's end outside the shop, and `destination` the end that did not
            /// open it.
            fn matches_selectors(
                &self,
                group: &str,
                protocol: $crate::Protocol,
                remote: std::net::SocketAddr,
                destination: std::net::SocketAddr,
            ) -> bool {
                self.protocol.is_none_or(|expected| expected == protocol)
                    && $crate::classify::matches_port(&self.ports, destination)
                    && $crate::classify::matches_group(&self.groups, group)
                    && $crate::classify::matches_prefix(&self.prefixes, remote)
            }
        }
    };
}

pub(crate) use define_rule;
