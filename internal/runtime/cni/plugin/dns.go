package plugin

import (
	"net/netip"
	"os"
	"strings"

	"github.com/valyala/fastjson"
)

type dnsSettings struct {
	domain                       string
	nameservers, search, options []string
}

// setDNS copies to result the first that is present of the file resolvConf,
// ipam.dns and the network's dns.
func (c *invocation) setDNS(result *fastjson.Value) error {
	settings, err := c.loadDNSSettings()
	if err != nil {
		return err
	}
	for _, nameserver := range settings.nameservers {
		if _, err := netip.ParseAddr(nameserver); err != nil {
			return newError(codeInvalidConfig, "DNS nameserver is %q, expected an IP address", nameserver)
		}
	}
	dns := c.arena.NewObject()
	setList := func(key string, values []string) {
		if len(values) > 0 {
			dns.Set(key, c.encodeStrings(values))
		}
	}
	setList("nameservers", settings.nameservers)
	setList("search", settings.search)
	setList("options", settings.options)
	if settings.domain != "" {
		dns.Set("domain", c.encodeString(settings.domain))
	}
	result.Set("dns", dns)
	return nil
}

func (c *invocation) loadDNSSettings() (settings dnsSettings, err error) {
	path, err := getString(c.config, c.locateSetting("resolvConf")...)
	if err != nil {
		return settings, err
	}
	if path != "" {
		return readResolvConf(path)
	}
	parent := findMember(c.config, "ipam")
	if dns := findMember(parent, "dns"); dns == nil {
		parent = c.config
	} else if err := rejectUnknownFields(dns, "ipam.dns", "nameservers", "domain", "search", "options"); err != nil {
		return settings, err
	}
	if settings.nameservers, err = getStrings(parent, "dns", "nameservers"); err != nil {
		return settings, err
	}
	if settings.search, err = getStrings(parent, "dns", "search"); err != nil {
		return settings, err
	}
	if settings.options, err = getStrings(parent, "dns", "options"); err != nil {
		return settings, err
	}
	settings.domain, err = getString(parent, "dns", "domain")
	return settings, err
}

func readResolvConf(path string) (settings dnsSettings, err error) {
	file, err := os.Open(path)
	if err != nil {
		return settings, newError(codeIOFailure, "resolvConf: %v", err)
	}
	defer file.Close()
	content, err := readText(file, "resolvConf")
	for line := range strings.Lines(string(content)) {
		if commentIndex := strings.IndexAny(line, "#;"); commentIndex >= 0 {
			line = line[:commentIndex]
		}
		fields := strings.Fields(line)
		if len(fields) < 2 {
			continue
		}
		switch strings.ToLower(fields[0]) {
		case "nameserver":
			settings.nameservers = append(settings.nameservers, fields[1])
		case "domain":
			settings.domain = fields[1]
		case "search":
			settings.search = fields[1:]
		case "options":
			settings.options = append(settings.options, fields[1:]...)
		}
	}
	return settings, err
}
