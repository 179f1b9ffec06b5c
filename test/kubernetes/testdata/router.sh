#!/bin/sh
# Makes the control plane's machine the router between the networks 172.16.N.0/24 and 2001:db8:N::/64.
# It learns the pods' addresses only through BGP.
set -eu
echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
for network in 1 2 3; do
	ip link add "network-$network" up address "02:00:00:00:01:0$network" type bridge
	ip address add "172.16.$network.1/24" dev "network-$network"
	ip address add "2001:db8:$network::1/64" dev "network-$network" nodad
done
cat >/etc/bird.conf <<'END'
router id 192.0.2.1;
protocol device {}
protocol kernel { merge paths; ipv4 { export all; }; }
protocol kernel { merge paths; ipv6 { export all; }; }
template bgp node {
	local as 65000;
	password "test password";
	passive;
	graceful restart;
	error wait time 1, 2;
	ipv4 { import all; export all; };
	ipv6 { import all; export all; };
}
protocol bgp a1 from node { neighbor 172.16.1.11 as 64512; }
protocol bgp a2 from node { neighbor 172.16.1.12 as 64512; }
protocol bgp b1 from node { neighbor 172.16.2.21 as 64512; }
protocol bgp b1_second from node { neighbor 172.16.3.21 as 64512; }
protocol bgp a1_ipv6 from node { neighbor 2001:db8:1::11 as 64512; }
protocol bgp a2_ipv6 from node { neighbor 2001:db8:1::12 as 64512; }
protocol bgp b1_ipv6 from node { neighbor 2001:db8:2::21 as 4200000000; }
END
bird -f -c /etc/bird.conf -s /run/bird.ctl >/var/log/bird.log 2>&1 &
