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
exec kube-router --run-firewall=true --run-router=false --run-service-proxy=false --enable-cni=false \
	"--enable-ipv6=$has_ipv6" "--hostname-override=$NODE_NAME" "$@"
