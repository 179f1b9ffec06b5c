#!/bin/sh
# Usage: boot.sh NAME LOG_DIRECTORY
# The first process of a test machine, in new namespaces. Its disks are in memory.
set -eu
hostname "$1"
ip link set lo up
mount -t sysfs sysfs /sys
mount -t cgroup2 cgroup2 /sys/fs/cgroup
mount --bind "$2" /var/log
for directory in /run /var/lib /opt /usr/local/bin; do mount -t tmpfs -o mode=755 tmpfs "$directory"; done
mkdir /run/etc /run/etc-work /run/sysctl
mount -t overlay -o lowerdir=/etc,upperdir=/run/etc,workdir=/run/etc-work overlay /etc
rm -rf /etc/machine-id /etc/hosts /etc/resolv.conf /etc/cni /etc/containerd /etc/containers /etc/ringlet
mkdir -p /etc/cni/net.d /etc/containerd /etc/containers /opt/cni/bin
tr -d - </proc/sys/kernel/random/uuid >/etc/machine-id
echo '127.0.0.1 localhost' >/etc/hosts
touch /etc/resolv.conf

# The kubelet writes these settings of the real machine unless they have its values.
mask_sysctl() {
	file=$(mktemp -p /run/sysctl)
	echo "$2" >"$file"
	mount --bind "$file" "/proc/sys/$1"
}
mask_sysctl vm/overcommit_memory 1
mask_sysctl vm/panic_on_oom 0
mask_sysctl kernel/panic 10
mask_sysctl kernel/panic_on_oops 1
mask_sysctl kernel/keys/root_maxkeys 1000000
mask_sysctl kernel/keys/root_maxbytes 25000000
mask_sysctl kernel/random/boot_id "$(cat /proc/sys/kernel/random/uuid)"
if [ -e /dev/kmsg ]; then mount --bind /dev/null /dev/kmsg; fi

mount --make-rshared /
echo 1 >/proc/sys/net/ipv4/ip_forward
touch /var/log/booted
# Waiting reaps the orphans.
while true; do
	sleep 3600 &
	wait || true
done
