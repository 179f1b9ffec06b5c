package plugin

import (
	"cmp"
	"errors"
	"net/netip"
	"strings"

	"ringlet/internal/runtime/ipaddress"
)

const (
	// addressAnnotation is the annotation by which a pod requests a static address.
	addressAnnotation     = "ringlet/address"
	annotationsCapability = "io.kubernetes.cri.pod-annotations"
)

// staticAddresses holds the requested address of each of families, or the zero address.
type staticAddresses [len(families)]netip.Addr

// getStaticAddresses returns the requested addresses, if the container may have them.
func (c *invocation) getStaticAddresses() (staticAddresses, error) {
	requested, err := c.findStaticAddresses()
	if err == nil {
		err = c.checkStaticPolicy(requested)
	}
	return requested, err
}

// findStaticAddresses returns the addresses that the runtime requests.
// The first of runtimeConfig.ips, args.cni.ips, IP in CNI_ARGS and
// the pod's annotation applies, so the runtime overrides the pod.
func (c *invocation) findStaticAddresses() (staticAddresses, error) {
	environmentValues, err := parseArguments(c.getenv("CNI_ARGS"))
	if err != nil {
		return staticAddresses{}, err
	}
	for _, path := range [][]string{{"runtimeConfig", "ips"}, {"args", "cni", "ips"}} {
		values, err := getStrings(c.config, path...)
		if err != nil {
			return staticAddresses{}, err
		}
		if len(values) > 0 {
			return parseStaticAddresses(values, ipaddress.ParseIgnoringPrefix, strings.Join(path, "."), codeInvalidConfig)
		}
	}
	if len(environmentValues) > 0 {
		return parseStaticAddresses(environmentValues, ipaddress.ParseIgnoringPrefix, "IP in CNI_ARGS", codeInvalidEnvironment)
	}
	annotation, err := getString(c.config, "runtimeConfig", annotationsCapability, addressAnnotation)
	list, listErr := getString(c.config, "runtimeConfig", annotationsCapability, ordinalAnnotation)
	switch err = cmp.Or(err, listErr); {
	case err != nil || annotation+list == "":
		return staticAddresses{}, err
	case annotation == "":
		return selectByOrdinal(list, findArgument(c.getenv("CNI_ARGS"), "K8S_POD_NAME"))
	case list != "":
		return staticAddresses{}, newError(codeInvalidConfig, "the pod has both %s and %s; remove one", addressAnnotation, ordinalAnnotation)
	}
	return parseStaticAddresses(strings.Split(annotation, ","), ipaddress.Parse, "the pod's annotation "+addressAnnotation, codeInvalidConfig)
}

type addressParser func(text string) (netip.Addr, error)

// parseStaticAddresses ignores a prefix length: the result always has the block's.
// It accepts repetitions of one address, which `podman network reload` sends.
func parseStaticAddresses(values []string, parse addressParser, source string, errorCode int) (addresses staticAddresses, _ error) {
	for _, value := range values {
		parsed, err := parse(value)
		if errors.Is(err, ipaddress.ErrNetwork) {
			return staticAddresses{}, newError(errorCode, "%s: %v", source, err)
		}
		address := &addresses[0]
		if parsed.Is6() {
			address = &addresses[1]
		}
		isSecondOfFamily := address.IsValid() && *address != parsed
		if err != nil || isSecondOfFamily || parsed.Zone() != "" {
			return staticAddresses{}, newError(errorCode,
				"%s is %.200q, expected at most one IPv4 address and one IPv6 address", source, strings.Join(values, ","))
		}
		*address = parsed
	}
	return addresses, nil
}

// parseArguments validates CNI_ARGS and returns the values of its IP key.
func parseArguments(arguments string) (addresses []string, err error) {
	var unknownKeys []string
	var ignoreUnknown bool
	for pair := range strings.SplitSeq(arguments, ";") {
		key, value, hasValue := strings.Cut(pair, "=")
		key, value = strings.TrimSpace(key), strings.TrimSpace(value)
		switch {
		case key == "" && !hasValue, key == macArgument && hasValue:
		case !hasValue:
			return nil, newError(codeInvalidEnvironment, "CNI_ARGS contains %q, expected KEY=VALUE", pair)
		case strings.EqualFold(key, "IgnoreUnknown"):
			ignoreUnknown = value == "1" || strings.EqualFold(value, "true")
		case !strings.EqualFold(key, "IP"):
			unknownKeys = append(unknownKeys, key)
		case value != "":
			addresses = append(addresses, strings.Split(value, ",")...)
		}
	}
	if len(unknownKeys) > 0 && !ignoreUnknown {
		return nil, newError(codeInvalidEnvironment, "CNI_ARGS contains the unknown keys %q without IgnoreUnknown=1", unknownKeys)
	}
	return addresses, nil
}

// findArgument returns the last value of key in CNI_ARGS, or "".
func findArgument(arguments, key string) (found string) {
	for pair := range strings.SplitSeq(arguments, ";") {
		if value, hasKey := strings.CutPrefix(pair, key+"="); hasKey {
			found = value
		}
	}
	return found
}
