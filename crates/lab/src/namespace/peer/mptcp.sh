# shellcheck shell=bash
# shadowsocks-rust on kernel MPTCP, as in OpenMPTCProuter. peer.rs sets the variables.

proxy_port=1080
# The password protects nothing.
common_settings="\"server_port\": $PORT, \"method\": \"2022-blake3-aes-256-gcm\",
    \"password\": \"$(printf '%32s' lab | base64)\",
    \"mode\": \"tcp_and_udp\", \"no_delay\": true, \"mptcp\": true"
# Some kernels default to 0. The setting applies to this network namespace only.
echo 1 >/proc/sys/net/mptcp/enabled
ip mptcp limits set subflows 4
# The default maximum of 4 MiB is less than one flow needs to fill fiber and satellite together.
echo 4096 16384 33554432 | tee /proc/sys/net/ipv4/tcp_{r,w}mem >/dev/null

if [[ $ROLE == connector ]]; then
    echo "{ $common_settings, \"server\": \"0.0.0.0\" }" >shadowsocks.json
    touch "$READY_FILE"
    exec ssserver --config shadowsocks.json
fi

ip mptcp endpoint flush
while read -r _ _ interface address mtu _; do
    [[ $interface ]] || continue
    ip link set "$interface" mtu "$mtu"
    ip mptcp endpoint add "$address" dev "$interface" subflow
done <<<"$UPLINKS"
ip rule add fwmark 1 table 100
ip route replace local default dev lo table 100
nft -f - <<END
flush ruleset
table ip peer {
    chain prerouting {
        type filter hook prerouting priority mangle
        ip daddr $APPLICATION_PREFIX meta l4proto { tcp, udp } meta mark set 1 tproxy to :$proxy_port
    }
}
END
cat >shadowsocks.json <<END
{ $common_settings, "server": "$HUB_ADDRESS",
  "locals": [{ "protocol": "redir", "tcp_redir": "tproxy", "udp_redir": "tproxy",
               "mode": "tcp_and_udp", "local_address": "0.0.0.0", "local_port": $proxy_port }] }
END
(
    until [[ $(ss -Hlnt "sport = :$proxy_port") ]]; do sleep 0.02; done
    touch "$READY_FILE"
) &
exec sslocal --config shadowsocks.json
