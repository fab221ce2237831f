# Replaces the system's programs in documented procedures. A machine is the directory
# $MACHINES/HOST, and $MACHINE is the one on which a command runs.

ssh() (
    if [ "$1" = -n ]; then shift; exec < /dev/null; fi
    export MACHINE=$MACHINES/${1#root@}
    unset BARROW_CONFIG
    cd "$MACHINE" || exit 255
    bash -c "${*:2}"
)

scp() {
    local target=${2#root@}
    cp "$1" "$MACHINES/${target/://}"
}

apt() { test -f "${!#}"; }
chown() { test -e "${!#}"; }
journalctl() { cat "$MACHINE/$2.log"; }

# test_package.py tests the real script.
scripts/build-deb() {
    mkdir -p target && touch "target/$(barrow --version | tr ' ' _)_amd64.deb"
}

mkfs.xfs() { mkdir "$3" && ln -sfn "${3##*/}" "dev/$2"; }

mount() {
    if [ "$1" = -o ]; then rmdir "$4" && ln -s "../$3" "$4"; return; fi
    local label
    label=$(sed -n "s|^LABEL=\([^ ]*\) $1 .*|\1|p" etc/fstab)
    [ -n "$label" ] && { [ -L "$1" ] || rmdir "$1"; } && ln -sfn "../dev/$label" "$1"
}

umount() { ln -sfn ../dev/absent/absent "${!#}"; }

# Acts as deploy/systemd/barrow.service and Debian's haproxy.service do.
systemctl() (
    cd "$MACHINE" || exit
    unit=${!#}
    case ${*:1:$#-1} in
        enable) ;;
        'enable --now') is_running || "start_$unit" ;;
        reload) is_running && "reload_$unit" ;;
        reload-or-restart) if is_running; then "reload_$unit"; else "start_$unit"; fi ;;
        stop) stop_unit ;;
        restart) stop_unit && "start_$unit" ;;
        'kill --signal '*) send_signal "$3" ;;
        *) echo "no stand-in for systemctl $*" >&2 && false ;;
    esac
)

is_running() { [ -f "$unit.pid" ] && [ "/proc/$(< "$unit.pid")/cwd" -ef . ]; }
send_signal() { is_running && kill -s "$1" "$(< "$unit.pid")"; }

stop_unit() {
    send_signal TERM
    flock "$unit.log" true
}

# The process holds a lock on its log until it has closed its files.
start_process() {
    exec >> "$unit.log" 2>&1 < /dev/null
    flock 1
    "$@" &
    echo $! > "$unit.pid"
}

# The nodes have the same ports, so each listens only on its own loopback address.
localize_barrow() {
    sed -i "s/^listen_address = .*/listen_address = '${MACHINE##*/}'/" etc/barrow/cluster.toml
}

start_barrow() {
    localize_barrow
    start_process barrow server --config "$PWD/etc/barrow/cluster.toml" \
        --node "$(< etc/hostname)" --worker-threads 2
}

reload_barrow() {
    localize_barrow
    send_signal HUP && barrow cluster check --config "$PWD/etc/barrow/cluster.toml"
}

localize_haproxy() {
    sed -i -e "s|/etc/haproxy|$PWD&|; s|/var/lib/haproxy|$PWD/tmp|; s|/dev/log|stderr|" \
        -e "s|bind 127.0.0.1:9000|bind 127.0.0.1:$(< port)|" etc/haproxy/haproxy.cfg
    [ "$UID" = 0 ] || sed -i -E '/^ *(chroot|user|group) /d' etc/haproxy/haproxy.cfg
}

start_haproxy() {
    printf 'defaults\nlisten initial\n bind 127.0.0.1:9000\n' > etc/haproxy/haproxy.cfg
    localize_haproxy
    (start_process haproxy -W -f "$PWD/etc/haproxy/haproxy.cfg")
    wait_for_haproxy 0
}

reload_haproxy() {
    local load_count
    load_count=$(grep -c 'Loading success' haproxy.log)
    localize_haproxy
    haproxy -c -f etc/haproxy/haproxy.cfg && send_signal USR2 && wait_for_haproxy "$load_count"
}

# Waits until HAProxy has loaded its configuration more than $1 times.
wait_for_haproxy() {
    while [ "$(grep -c 'Loading success' haproxy.log)" -le "$1" ]; do
        is_running && sleep 0.05 || return
    done
}
