#!/bin/bash
# Runs as root in the virtual machine of scripts/test_install.sh, which has the package installed.
set -euo pipefail
exec &>/dev/ttyS0
trap 'journalctl --unit widecore --no-pager --lines 30' ERR

wait_until_ready() {
  timeout 300 sh -c 'until widecore admin check-ready 2>/dev/null; do sleep 1; done'
}

# An emulated machine is too slow to meet the latency target, but every answer is checked.
run_main_job() {
  runuser -u nobody -- widecore bench bid-lookup --hosts 127.0.0.1 --replication-factor 1 \
    --users 2000 --rate 300 --duration 5 --timeout-ms 30000
}

get_service_pid() {
  systemctl show --property MainPID --value widecore
}

uname --kernel-release
systemd-analyze verify /lib/systemd/system/widecore.service
systemctl enable --now widecore
wait_until_ready
[[ $(stat --format %U "/proc/$(get_service_pid)") == widecore ]]
grep -E 'open files|locked memory' "/proc/$(get_service_pid)/limits"
[[ -s /var/lib/widecore-identity/cluster_id && -s /run/widecore/widecore-127.0.0.1-7000.position ]]
run_main_job

systemctl kill --signal KILL widecore
sleep 1
wait_until_ready

pid=$(get_service_pid)
dpkg --install /widecore.deb
[[ $(get_service_pid) == "$pid" ]]
systemctl restart widecore
wait_until_ready
run_main_job

dpkg --purge widecore
[[ $(systemctl is-active widecore) == inactive && -f /var/lib/widecore/sharding ]]
echo "The installation works"
