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
# A larger initial size helps that flow and harms the others (journal/baseline.md).
echo 4096 131072 33554432 >/proc/sys/net/ipv4/tcp_rmem
echo 4096 16384 33554432 >/proc/sys/net/ipv4/tcp_wmem

# Shapes the uplink $1 at $2 kbit/s, with priority for UDP. Payments share TCP's encrypted port with
# bulk data, so they have no priority. HTB counts Ethernet headers, which leaves 1% of the rate free.
add_shaper() {
    # A burst of 2 ms and two packets absorbs the lateness of HTB's timer.
    local priority burst=$(($2 / 4 + 3000))
    local options=(ceil "${2}kbit" burst "$burst" cburst "$burst" quantum 1500)
    ip link set "$1" gso_max_segs 1
    tc qdisc add dev "$1" root handle 1: htb default 11
    tc class add dev "$1" parent 1: classid 1:1 htb rate "${2}kbit" "${options[@]}"
    for priority in 0 1; do
        tc class add dev "$1" parent 1:1 classid "1:1$priority" htb prio $priority \
            rate $(($2 / 10))kbit "${options[@]}"
    done
}

if [[ $ROLE == connector ]]; then
    echo "{ $common_settings, \"server\": \"0.0.0.0\" }" >shadowsocks.json
    touch "$READY_FILE"
    exec ssserver --config shadowsocks.json
fi

ip mptcp endpoint flush
while read -r _ _ interface address mtu up_kbit _; do
    [[ $interface ]] || continue
    ip link set "$interface" mtu "$mtu"
    ip mptcp endpoint add "$address" dev "$interface" subflow
    if $IS_SHAPED; then add_shaper "$interface" "$up_kbit"; fi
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
    chain postrouting {
        type filter hook postrouting priority mangle
        ip daddr $HUB_ADDRESS udp dport $PORT meta priority set 1:10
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
