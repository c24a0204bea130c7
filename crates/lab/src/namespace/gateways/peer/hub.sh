# shellcheck shell=bash
# Forwards the tunnel's TCP and UDP port to a connector. peer.rs sets the variables.
nft -f - <<END
flush ruleset
table ip peer {
    chain prerouting {
        type nat hook prerouting priority dstnat
        ip daddr $HUB_ADDRESS meta l4proto { tcp, udp } th dport $PORT dnat to $CONNECTOR_ADDRESS
    }
    chain postrouting {
        type nat hook postrouting priority srcnat
        ip daddr $CONNECTOR_ADDRESS masquerade
    }
}
END
touch "$READY_FILE"
exec sleep infinity
