image:
  # Required.
  repository: ""
  # The default is the chart's appVersion. A node pulls each tag once, so never move a tag.
  tag: ""
  pullSecrets: []

# The pods' addresses. These three are fixed when the cluster is founded. `ringlet block` adds blocks and IPv6.
cidr: 10.32.0.0/12
gateway: ""
exclude: []
# Accepts a cidr to which the nodes already have a route, such as a summary route for the pods.
allowRouted: false

# The addresses or CIDRs that the pods of each namespace may request with the
# annotation ringlet/address or ringlet/addresses, such as {shop: [10.32.6.0/28]}.
staticAddresses: {}

# The named pools, and the namespaces whose pods may use each with the annotation ringlet/pool. A change
# restarts no pod. Each entry may also have site and masquerade. An example:
#   - {name: payments, cidrs: [10.32.16.0/22], namespaces: [shop]}
pools: []
# The blocks that `ringlet block add` has added. Helm refuses a pool outside cidr and these. This value adds no block.
addedCIDRs: []

# A node's site is the value of its label siteLabel when the cluster admits it, or "default".
# site, if set, applies to every node.
siteLabel: topology.kubernetes.io/zone
site: ""

routing:
  # How packets reach the pods of other nodes:
  #   auto    directly on a shared layer-2 network, and otherwise through VXLAN
  #   direct  always directly, so all nodes need one layer-2 network
  #   vxlan   always through VXLAN, as in a cloud that drops packets with the pods' addresses
  #   bgp     through your routers, which learn the routes from bgp.peers
  # The default is auto, but a release that has direct keeps it.
  mode: ""
  # The UDP port of VXLAN.
  vxlanPort: 6790
  # Lets nodes in the modes direct and bgp receive VXLAN, while you switch to or from a mode that sends it.
  acceptVXLAN: false
  bgp:
    # BIRD runs on every node if this lists a router. address is an IP address on a link of the node, or ipv4-gateway
    # or ipv6-gateway for each gateway of its default routes. A session carries the routes of its address's family.
    #   - {address: ipv4-gateway, asn: 65000}
    #   - {address: 192.0.2.1, asn: 65010, localASN: 65011, nodeSelector: {rack: a1}}
    peers: []
    localASN: 64512
    # The Secret whose key "password" authenticates every session with TCP MD5.
    passwordSecret: ""
    # How long a silent router counts as alive.
    holdTimeSeconds: 30
    # How many nodes restart BIRD at once, and so lose their routes if the new values are wrong.
    maxUnavailable: 1
    # The default is Ringlet's image with the tag suffix "-bgp".
    image: ""
    resources:
      requests: {cpu: 50m, memory: 64Mi}
# The daemon's install-routes, instead of routing.mode: "own" if you run your own routing daemon, or "none".
installRoutes: ""
# Gives connections that leave the pods' addresses the node's source address.
masquerade: true

networkPolicy:
  # Runs kube-router on every node, with only its firewall. Otherwise NetworkPolicy objects have no effect.
  enabled: false
  # Another program enforces the policies, so `ringlet status` shows no notice about them.
  externalEnforcer: false
  image: docker.io/cloudnativelabs/kube-router:v2.10.0
  # Further flags of kube-router.
  extraArgs: []
  resources:
    requests: {cpu: 50m, memory: 128Mi}

# To join a Ringlet cluster that exists elsewhere, set its ID and some of its hosts, as HOST:PORT.
clusterID: ""
extraSeeds: []
# Founds the cluster for a migration: no address is handed out before `ringlet import --finish`.
import: false

# The Secret whose "cluster.key" is the key file. With create, the chart installs it empty
# if it is missing, and the first pod of a new cluster stores a random key in it.
keySecret:
  name: ringlet-key
  create: true

# The Node's field that identifies its machine to the fence hook: machineID, systemUUID
# or providerID.
machineIDSource: machineID

# Returns the addresses of a machine once Karpenter or a provider of Cluster API has confirmed its termination.
termination:
  # That controller's ServiceAccount, as NAMESPACE/NAME, such as kube-system/karpenter. With a wrong name, the
  # controller cannot finish deleting a machine's object.
  controller: ""
  # Leave these empty for Karpenter.
  clusterAPI:
    # The Cluster, as NAMESPACE/NAME.
    cluster: ""
    # The infrastructure machines and their finalizer, such as awsmachines.v1beta2.infrastructure.cluster.x-k8s.io and
    # awsmachine.infrastructure.cluster.x-k8s.io.
    resource: ""
    finalizer: ""
    # Only for a separate management cluster: the namespace of Ringlet's release in the workload cluster.
    workloadNamespace: ""

cni:
  pluginDirectory: /opt/cni/bin
  configDirectory: /etc/cni/net.d
  # An empty name writes no network configuration.
  configFile: 10-ringlet.conflist
  # The pods' MTU. 0 selects that of the node's uplink, less the header of VXLAN in the modes that use it.
  mtu: 0
  # The chart adds mtu and staticAddresses to Ringlet's plugins. Each further plugin delays every start.
  config:
    cniVersion: 1.0.0
    name: pods
    plugins:
      - type: ringlet-veth
        capabilities: {ips: true, portMappings: true, io.kubernetes.cri.pod-annotations: true}

# Where the node gets the ringlet command. Use /opt/bin if /usr is read-only, or "" for none.
commandDirectory: /usr/local/bin

# The TCP port for peers. They also use the next UDP port.
peerPort: 6790
metricsPort: 6791
# The API server's URL, if the kubernetes Service does not work without a pod network.
apiServer: ""

# Further flags of `ringlet daemon`, by name, such as {reuse-delay: 1m}.
settings: {}

# The PodMonitor and the PrometheusRule are installed if their definitions are.
monitoring:
  # The labels by which Prometheus selects them.
  labels: {}
  # The labels by which Grafana finds the dashboard's ConfigMap. null installs none.
  dashboardLabels: {grafana_dashboard: "1"}
  # Where you serve the directory docs/, for the runbook_url of each alert.
  manualURL: ""

# The CPU request is the daemon's scheduling weight beside busy pods: it uses far less.
# Raise it to 1 if the nodes have room. During an upgrade a node needs room for two such
# requests, or else a pod is preempted. Set no CPU limit: throttling delays allocations.
resources:
  requests: {cpu: 500m, memory: 64Mi}
nodeSelector: {kubernetes.io/os: linux}
tolerations: [{operator: Exists}]
# How many nodes upgrade at once.
maxSurge: 5%
# How long a node's new daemon must work before the old pod is deleted. If the new daemon
# fails until then, the old one returns and the rollout halts.
minReadySeconds: 30
