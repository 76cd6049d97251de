# Sourced by the other scripts: installs Debian packages, but only those that are missing.

missing_packages=()

# need COMMAND PACKAGE...: the packages are wanted unless the command is there.
need() {
    PATH="$PATH:/usr/sbin:/sbin" command -v "$1" >/dev/null || missing_packages+=("${@:2}")
}

install_missing_packages() {
    [ ${#missing_packages[@]} -gt 0 ] || return 0
    echo "Installing ${missing_packages[*]}"
    local apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
    [ "$(id -u)" = 0 ] || apt=(sudo "${apt[@]}")
    "${apt[@]}" update
    "${apt[@]}" install -y --no-install-recommends "${missing_packages[@]}" >/dev/null || return
    missing_packages=()
}
