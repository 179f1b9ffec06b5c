package kubernetes

import (
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
)

// An installation lasts from `helm install` to `helm uninstall`. A node can keep the state of an earlier one's cluster.

// readInstallationID returns the UID of the pod's ServiceAccount, or "". The
// token names it, so the result does not depend on the API server.
func (o *options) readInstallationID() string {
	token, _ := os.ReadFile(filepath.Join(o.tokenDirectory, "token")) // sendRequest reports an unreadable token.
	segments := strings.Split(string(token), ".")
	if len(segments) != 3 {
		return ""
	}
	var claims struct {
		Kubernetes struct{ ServiceAccount struct{ UID string } } `json:"kubernetes.io"`
	}
	if payload, err := base64.RawURLEncoding.DecodeString(segments[1]); err != nil || json.Unmarshal(payload, &claims) != nil {
		return ""
	}
	return claims.Kubernetes.ServiceAccount.UID
}

// isMembershipConfirmed reports whether the node is known to have served joinedID during this installation.
func (a *agent) isMembershipConfirmed() bool {
	return a.installationID != "" && a.installationID == a.confirmedInstallationID
}
