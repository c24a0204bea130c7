# shellcheck shell=bash
# Installation functions for the other scripts. Sourcing this file changes to the repository root.
# Each function does nothing if its programs are already installed.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
export PATH="$PATH:${CARGO_HOME:-$HOME/.cargo}/bin:/usr/sbin:/sbin"

run_as_root() {
    if ((EUID == 0)); then "$@"; else sudo env "PATH=$PATH" "$@"; fi
}

# Installs those of the named Debian packages that are missing.
install_packages() {
    local package missing_packages=()
    for package in "$@"; do
        [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
            missing_packages+=("$package")
    done
    ((${#missing_packages[@]} > 0)) || return 0
    run_as_root apt-get update --quiet
    run_as_root env DEBIAN_FRONTEND=noninteractive \
        apt-get install --quiet --yes --no-install-recommends "${missing_packages[@]}"
}

# Succeeds if the `rustc` on PATH is at least version $1.
has_rust_version() {
    local version
    version=$(rustc --version 2>/dev/null | cut -d ' ' -f 2) &&
        dpkg --compare-versions "$version" ge "$1"
}

# Installs what is needed to build `nestgate` and to run the lab.
install_build_dependencies() {
    local required_version
    required_version=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
    install_packages build-essential ca-certificates iproute2 nftables
    has_rust_version "$required_version" && return
    # Debian's `rustc` is too old. Debian 12 has a current one among its security updates, and
    # later releases have `rustup`.
    if command -v rustup >/dev/null || ! grep --quiet '^12\.' /etc/debian_version; then
        command -v rustup >/dev/null || install_packages rustup
        export RUSTUP_TOOLCHAIN=$required_version
        rustup toolchain install "$required_version" --profile minimal --component clippy,rustfmt
    else
        install_packages cargo-web rustc-web rustfmt-web rust-web-clippy
    fi
    has_rust_version "$required_version" && return
    echo "error: Rust $required_version or later is required; upgrade rustc-web from" \
        "the bookworm-security repository, or install rustup" >&2
    exit 2
}

# Creates the virtual environment .venv from requirements.txt.
install_python_environment() {
    cmp --silent requirements.txt .venv/requirements.txt && return
    install_packages python3 python3-venv
    python3 -m venv .venv
    .venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements.txt
    cp requirements.txt .venv/
}

# Installs the tunnels that `lab run --stack` starts in target/peers/bin, and adds that to PATH.
install_peers() {
    install_packages wireguard-tools
    export PATH="$PWD/target/peers/bin:$PATH"
    command -v gotatun >/dev/null || cargo install --locked --root target/peers gotatun-cli@0.10.2
    command -v ssserver >/dev/null || cargo install --locked --root target/peers shadowsocks-rust@1.25.0 \
        --bin sslocal --bin ssserver --no-default-features \
        --features aead-cipher-2022,local,local-redir,logging,multi-threaded,server
    [[ -x target/peers/bin/wireguard-go ]] || install_unstable_wireguard_go
}

# Debian 12's wireguard-go has no segmentation offloads, so this unpacks the one of Debian unstable.
# apt uses a temporary directory, and the system's sources do not change.
install_unstable_wireguard_go() {
    local directory
    directory=$(mktemp --directory)
    chmod a+rx "$directory"
    mkdir --parents "$directory/lists/partial" target/peers/bin
    echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]" \
        "http://deb.debian.org/debian unstable main" >"$directory/sources.list"
    local apt=(apt-get --quiet -o "Dir::Etc::SourceList=$directory/sources.list"
        -o Dir::Etc::SourceParts=- -o "Dir::State::Lists=$directory/lists"
        -o Dir::State::Status=/dev/null -o "Dir::Cache=$directory")
    (cd "$directory" && "${apt[@]}" update && "${apt[@]}" download wireguard-go)
    dpkg-deb --extract "$directory"/wireguard-go_*.deb "$directory/root"
    cp "$directory/root/usr/bin/wireguard-go" target/peers/bin/
    rm --recursive "$directory"
}

# Release 0.2.1, from which a fleet upgrades in place.
LATEST_RELEASE_COMMIT=a86962d9

# Builds that release from the repository's history, as target/previous/nestgate-COMMIT.
build_latest_release() {
    local commit=$LATEST_RELEASE_COMMIT directory=target/previous
    [[ -x $directory/nestgate-$commit ]] && return
    [[ -d $directory/$commit ]] || git archive --prefix "$directory/$commit/" "$commit" | tar --extract
    CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0 cargo build --locked --package nestgate \
        --bin nestgate --manifest-path "$directory/$commit/Cargo.toml" --target-dir "$directory/$commit/target"
    cp "$directory/$commit/target/debug/nestgate" "$directory/nestgate-$commit"
    rm --recursive "${directory:?}/$commit"
}

# Creates the root file system of the regression cases' systemd hosts.
install_debian_root() {
    local directory=/var/tmp/nestgate-debian-root
    local packages=systemd,systemd-sysv,dbus,iproute2,nftables,procps,curl,python3,ca-certificates,sudo
    packages+=,etcd-server,etcd-client,tcpdump,iputils-ping
    [[ -x $directory/usr/bin/etcd && ! -d $directory/debootstrap ]] && return
    install_packages debootstrap
    run_as_root debootstrap --variant=minbase "--include=$packages" bookworm "$directory"
}

install_test_dependencies() {
    install_build_dependencies
    install_packages bind9-dnsutils bird2 dnsmasq-base etcd-client etcd-server ethtool faketime ffmpeg \
        iperf3 iputils-ping openssl prometheus rsync sip-tester tcpdump wireguard-go wireguard-tools
    install_packages chromium curl openvpn postgresql rtsp-server-perl
    install_debian_root
    install_python_environment
    cargo nextest --version >/dev/null 2>&1 || cargo install --locked cargo-nextest@0.9.143
}
