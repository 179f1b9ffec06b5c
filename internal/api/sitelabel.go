package api

// SiteLabelVariable names the environment variable in which the Kubernetes agent gives the daemon
// the site of the node's label, or "" while that is unknown. If it is set, the daemon
// ignores --site: a state keeps its own site, and a new host joins that of the label.
const SiteLabelVariable = "RINGLET_NODE_LABEL_SITE"
