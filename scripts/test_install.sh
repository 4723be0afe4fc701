#!/usr/bin/env bash
# Installs the Debian package on a minimal Debian 12, boots that in QEMU with Debian's kernel and
# systemd, and runs bid-lookup against the service. It needs root, and about five minutes.
# usage: scripts/test_install.sh [PACKAGE]     (default: build it)
package=${1:+$(realpath "$1")}
source "$(dirname "$0")/common.sh"

if [[ -z $package ]]; then
  scripts/package.sh
  package=$(realpath build/packages/widecore_*.deb)
fi
install_packages debootstrap e2fsprogs qemu-system-x86
directory=$(mktemp -d "${TMPDIR:-/var/tmp}/widecore-install.XXXXXX")
trap 'rm -rf "$directory"' EXIT
root=$directory/root

debootstrap --variant=minbase --include=systemd-sysv,udev,linux-image-cloud-amd64 bookworm "$root" \
  >/dev/null
cp "$package" "$root/widecore.deb"
env -u TMPDIR chroot "$root" apt-get -qq install -y --no-install-recommends /widecore.deb >/dev/null
cp tests/install/guest.sh "$root/guest.sh"
mkfs.ext4 -q -d "$root" "$directory/disk" 4G

kernel_options=(root=/dev/vda rw console=ttyS0 quiet systemd.run=/guest.sh
  systemd.run_success_action=poweroff systemd.run_failure_action=poweroff)
timeout 20m qemu-system-x86_64 -cpu max -smp 2 -m 4G -nic none -nographic -no-reboot \
  -kernel "$root"/boot/vmlinuz-* -initrd "$root"/boot/initrd.img-* -append "${kernel_options[*]}" \
  -drive "file=$directory/disk,format=raw,if=virtio" </dev/null | tee "$directory/console"
grep -q '^The installation works' "$directory/console"
