package api

// KeyStatusPath asks every host for its keys.
const KeyStatusPath = "/v1/keys/status"

// KeyStatus is the reply of KeyStatusPath.
type KeyStatus struct {
	Groups    []KeyGroup `json:"groups"`
	Unreached []Host     `json:"unreached_hosts"`
}

// KeyGroup lists the hosts whose daemons have loaded the same keys.
type KeyGroup struct {
	// Fingerprints begins with the key that the hosts present. It is empty for daemons that are too old to tell.
	Fingerprints []string `json:"fingerprints"`
	Hosts        []Host   `json:"hosts"`
}
