# Deletes the rules and sets of kube-router's firewall. Its own --cleanup-config would also flush kube-proxy's IPVS table.
delete_rules() {
	for command in iptables ip6tables; do
		# A node without IPv6 has no such table.
		if "$command-save" -t filter >/tmp/rules; then
			grep -vE 'KUBE-(ROUTER|POD-FW|NWPLCY)-' /tmp/rules | "$command-restore" --wait
		fi
	done
	for name in $(ipset list -name | grep -E '^(inet6:)?(KUBE-SRC-|KUBE-DST-|kube-router-local-pods)'); do ipset destroy "$name"; done
}
