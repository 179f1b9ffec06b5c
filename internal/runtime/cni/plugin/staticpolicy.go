package plugin

import (
	"net/netip"
	"slices"
	"strings"

	"github.com/valyala/fastjson"
)

// policyField maps each Kubernetes namespace to the static addresses that its pods may request.
const policyField = "staticAddresses"

// checkStaticPolicy applies policyField, if the configuration has it, to a pod's request. Every
// source counts, because Multus derives runtimeConfig.ips and args from a pod's annotations.
// Only Kubernetes passes K8S_POD_UID: a user of Podman or Nomad may request any address.
func (c *invocation) checkStaticPolicy(requested staticAddresses) error {
	policy, err := c.parseStaticPolicy()
	arguments := c.getenv("CNI_ARGS")
	hasAnnotations := findMember(findMember(c.config, "runtimeConfig"), annotationsCapability) != nil
	if isPod := hasAnnotations || findArgument(arguments, "K8S_POD_UID") != ""; policy == nil || !isPod {
		return err
	}
	namespace := findArgument(arguments, "K8S_POD_NAMESPACE")
	permitted := policy[namespace]
	for _, address := range requested {
		if address.IsValid() && !slices.ContainsFunc(permitted, func(prefix netip.Prefix) bool { return prefix.Contains(address) }) {
			return newError(codeInvalidConfig, "the namespace %q may not request the static address %s; list it under that namespace in %s, which is also a value of the Helm chart",
				namespace, address, c.formatSetting(policyField))
		}
	}
	expectsAnnotations := findMember(findMember(c.config, "capabilities"), annotationsCapability).GetBool()
	if len(permitted) > 0 && requested == (staticAddresses{}) && expectsAnnotations && !hasAnnotations {
		return newError(codeInvalidConfig, "a pod of the namespace %q may have the annotation %s, but Multus or the runtime has not passed its annotations; "+
			`remove the capability %s from the network configuration, and request static addresses with the "ips" of Multus`, namespace, addressAnnotation, annotationsCapability)
	}
	return nil
}

// parseStaticPolicy returns nil if the configuration lacks policyField, or with an error.
func (c *invocation) parseStaticPolicy() (map[string][]netip.Prefix, error) {
	field, err := getField(c.config, fastjson.TypeObject, c.locateSetting(policyField)...)
	if field == nil {
		return nil, err
	}
	var namespaces []string
	field.GetObject().Visit(func(key []byte, _ *fastjson.Value) { namespaces = append(namespaces, string(key)) })
	policy := make(map[string][]netip.Prefix, len(namespaces))
	for _, namespace := range namespaces {
		values, err := getStrings(c.config, append(c.locateSetting(policyField), namespace)...)
		if err != nil {
			return nil, err
		}
		for _, value := range values {
			prefix, err := parseAddressOrPrefix(strings.TrimSpace(value))
			if err != nil {
				return nil, newError(codeInvalidConfig, "%s.%s contains %.100q, expected an address or a CIDR", c.formatSetting(policyField), namespace, value)
			}
			name := strings.ToLower(strings.TrimSpace(namespace))
			policy[name] = append(policy[name], prefix)
		}
	}
	return policy, nil
}

func parseAddressOrPrefix(text string) (netip.Prefix, error) {
	if address, err := netip.ParseAddr(text); err == nil {
		return netip.PrefixFrom(address, address.BitLen()), nil
	}
	return netip.ParsePrefix(text)
}
