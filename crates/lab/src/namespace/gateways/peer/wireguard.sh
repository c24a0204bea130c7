# shellcheck shell=bash
# One end of WireGuard tunnels over each shop's first uplink. peer.rs sets the variables.

# IPv4, UDP and WireGuard headers (60 bytes), and padding to a multiple of 16 bytes.
overhead_bytes=75
# The kernel may lack fq_codel, so each class has a FIFO of this time plus 64 KiB.
queue_ms=30

# Prints the private key of the shop or connector named $1. The keys protect nothing.
derive_key() { printf '%-32s' " $1" | base64; }

# Adds the HTB classes of the shop with index $1 and LAN prefix $2, at $3 kbit/s.
add_shaper() {
    # A burst of 2 ms and two packets absorbs the lateness of HTB's timer.
    local parent class priority burst=$(($3 / 4 + 3000))
    local options=(ceil "${3}kbit" burst "$burst" cburst "$burst" quantum 1500
        overhead "$overhead_bytes" linklayer ethernet)
    printf -v parent '1:%x' $((4 * $1 + 4))
    tc class add dev wg0 parent 1: classid "$parent" htb rate "${3}kbit" "${options[@]}"
    local selectors=("$PRIORITY_PORTS" "$VIDEO_PORTS" 0-65535) shop_field=daddr field
    [[ $ROLE == connector ]] || shop_field=saddr
    for priority in 0 1 2; do
        printf -v class '1:%x' $((4 * $1 + 5 + priority))
        tc class add dev wg0 parent "$parent" classid "$class" htb prio $priority \
            rate $(($3 / 10))kbit "${options[@]}"
        # HTB counts the overhead of a GSO packet once. TBF's small burst splits such packets first.
        tc qdisc add dev wg0 parent "$class" tbf rate $((20 * $3))kbit burst 2500 \
            limit $(($3 * queue_ms / 8 + 65536))
        for field in sport dport; do
            nft add rule ip peer shape ip $shop_field "$2" \
                th $field "{ ${selectors[priority]} }" meta priority set "$class" accept
        done
    done
}

configure_interface() {
    trap '[[ -e $READY_FILE ]] || kill -KILL $$' EXIT
    until wg show wg0 &>/dev/null; do sleep 0.02; done
    [[ $ROLE == shop ]] || wg set wg0 private-key <(derive_key connector) listen-port "$PORT"
    # wireguard-go pads a packet that exceeds the interface's MTU beyond the route's MTU.
    if $IS_WIREGUARD_GO; then ip link set wg0 mtu 1440; else ip link set wg0 gso_max_segs 1; fi
    ip link set wg0 up
    if $IS_SHAPED; then
        tc qdisc add dev wg0 root handle 1: htb
        nft 'flush ruleset; add table ip peer'
        nft 'add chain ip peer shape { type filter hook postrouting priority mangle; }'
    fi
    local shop lan_prefix interface mtu up_kbit down_kbit rate_kbit
    while read -r shop lan_prefix interface _ mtu up_kbit down_kbit; do
        [[ $interface == wan0 ]] || continue
        if [[ $ROLE == shop ]]; then
            wg set wg0 private-key <(derive_key "shop-$shop")
            wg set wg0 peer "$(derive_key connector | wg pubkey)" endpoint "$HUB_ADDRESS:$PORT" \
                allowed-ips "$APPLICATION_PREFIX" persistent-keepalive 25
            ip route add "$APPLICATION_PREFIX" dev wg0 mtu $((mtu - 60))
            rate_kbit=$up_kbit
        else
            wg set wg0 peer "$(derive_key "shop-$shop" | wg pubkey)" allowed-ips "$lan_prefix"
            ip route add "$lan_prefix" dev wg0 mtu $((mtu - 60))
            rate_kbit=$down_kbit
        fi
        if $IS_SHAPED; then add_shaper "$shop" "$lan_prefix" "$rate_kbit"; fi
    done <<<"$UPLINKS"
    touch "$READY_FILE"
}

mount -t tmpfs tmpfs /run
configure_interface &
if $IS_WIREGUARD_GO; then exec wireguard-go --foreground wg0; fi
exec gotatun --foreground --verbosity error --disable-drop-privileges wg0
