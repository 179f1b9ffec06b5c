// Package poduid is the request header that names the pod of an allocation. It is no field of the
// body, because a daemon of an earlier release would refuse that. The CNI plugins link this package.
package poduid

import "strings"

// Header holds a Kubernetes pod's UID.
const Header = "Ringlet-Pod-Uid"

// maxBytes exceeds a UUID, and the hash that is the UID of a static pod.
const maxBytes = 64

// IsValid reports whether uid consists of hexadecimal digits and hyphens.
func IsValid(uid string) bool {
	return uid != "" && len(uid) <= maxBytes && strings.Trim(uid, "0123456789abcdefABCDEF-") == ""
}

// FormatHeader returns the line break and the header for uid, or "" if uid is not valid.
func FormatHeader(uid string) string {
	if !IsValid(uid) {
		return ""
	}
	return "\r\n" + Header + ": " + uid
}
