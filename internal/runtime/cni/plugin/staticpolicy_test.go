package plugin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaticAddressPolicy(t *testing.T) {
	const (
		policy     = `{"shop": ["10.32.0.8/30", " fd00::9 "], "mail": ["10.32.0.20"]}`
		annotation = `, "runtimeConfig": {"io.kubernetes.cri.pod-annotations": {"ringlet/address": "10.32.0.9"}}`
		ips        = `, "runtimeConfig": {"ips": ["10.32.0.9/12"]}`
		capability = `, "capabilities": {"io.kubernetes.cri.pod-annotations": true}`
		pod        = "K8S_POD_UID=1;K8S_POD_NAMESPACE="
	)
	for name, test := range map[string]struct{ policy, fields, arguments, expectedError string }{
		"own address":                  {policy, annotation, pod + "shop", ""},
		"own address through Multus":   {policy, ips + capability, pod + "shop", ""},
		"no static address":            {policy, `, "runtimeConfig": {"io.kubernetes.cri.pod-annotations": {}}` + capability, pod + "shop", ""},
		"Podman":                       {"{}", "", "K8S_POD_NAMESPACE=web;IP=10.32.0.9", ""},
		"no policy":                    {"null", annotation, pod + "mail", ""},
		"Multus, in another namespace": {policy, capability, pod + "web", ""},
		"Multus, without annotations":  {policy, "", pod + "shop", ""},
		"shipped policy":               {"{}", annotation, pod + "shop", `"shop" may not request the static address 10.32.0.9`},
		"another namespace":            {policy, annotation, "K8S_POD_NAMESPACE=mail", "may not request"},
		"another through Multus ips":   {policy, ips, pod + "mail", "may not request"},
		"another through Multus args":  {policy, `, "args": {"cni": {"ips": ["10.32.0.20", "fd00::9"]}}`, pod + "mail", "static address fd00::9"},
		"Multus drops the annotation":  {policy, capability, pod + "shop", "has not passed its annotations"},
		"malformed address":            {`{"mail": ["10.32.0"]}`, "", "", `ipam.staticAddresses.mail contains "10.32.0"`},
		"address instead of a list":    {`{"mail": "10.32.0.9"}`, "", "", "ipam.staticAddresses.mail has type string"},
	} {
		t.Run(name, func(t *testing.T) {
			daemon := startMockDaemon(t, http.StatusOK, allocationReply)
			config, variables := daemon.formatConfig(test.fields, `, "staticAddresses": `+test.policy), environment{"CNI_ARGS": "IgnoreUnknown=1;" + test.arguments}
			if test.expectedError == "" {
				requireResult(t, config, variables)
				return
			}
			require.Contains(t, requireError(t, config, variables, 7), test.expectedError)
			require.Empty(t, daemon.requests)
		})
	}
}
