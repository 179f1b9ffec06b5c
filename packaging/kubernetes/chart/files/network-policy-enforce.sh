# Runs only the firewall of kube-router. It enforces IPv6 on a node that has an IPv6 address, and refuses to on any other.
case $NODE_ADDRESSES in
*:*) has_ipv6=true ;;
*) has_ipv6=false ;;
esac
for cidr in $SERVICE_CIDRS; do
	case $has_ipv6,$cidr in
	false,*:*) ;;
	*) set -- "--service-cluster-ip-range=$cidr" "$@" ;;
	esac
done
kube-router --run-firewall=true --run-router=false --run-service-proxy=false --enable-cni=false \
	"--enable-ipv6=$has_ipv6" "--hostname-override=$NODE_NAME" "$@" &
router_pid=$!
# No cleanup pod follows a rollback or an uninstallation. network-policy-rules.sh defines delete_rules.
stop_router() {
	kill "$router_pid" || true
	wait "$router_pid" || true
	if /tools/ringlet-kubernetes check-policy-removal; then delete_rules; fi
	exit 0
}
trap stop_router TERM
wait "$router_pid"
