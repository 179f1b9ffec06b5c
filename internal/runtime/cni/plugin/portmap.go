package plugin

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"

	"github.com/valyala/fastjson"
	"golang.org/x/sys/unix"
)

// delegatePortMappings runs command of the standard plugin portmap, if the container has port
// mappings. As an entry of the chain, portmap would cost every container a second process.
// result is that of the ADD, or nil for a DEL.
func (c *invocation) delegatePortMappings(command string, result *fastjson.Value) error {
	runtimeConfig := findMember(c.config, "runtimeConfig")
	if len(findMember(runtimeConfig, "portMappings").GetArray()) == 0 {
		return nil
	}
	path := c.findPlugin("portmap")
	if path == "" && result == nil {
		return nil
	} else if path == "" {
		return newError(codeInvalidEnvironment, "the container has port mappings, but CNI_PATH %q lacks the standard plugin portmap", c.getenv("CNI_PATH"))
	}
	// Older releases of portmap refuse 1.1.0, which changes nothing that they read.
	version := c.arena.NewString(min(c.version, "1.0.0"))
	config, mappings := c.arena.NewObject(), c.arena.NewObject()
	mappings.Set("portMappings", findMember(runtimeConfig, "portMappings"))
	config.Set("cniVersion", version)
	config.Set("name", c.arena.NewString(c.network))
	config.Set("type", c.arena.NewString("portmap"))
	config.Set("runtimeConfig", mappings)
	if result != nil {
		result.Set("cniVersion", version)
		config.Set("prevResult", result)
	}
	child := exec.Command(path)
	child.Stdin, child.Env = bytes.NewReader(config.MarshalTo(nil)), []string{"CNI_COMMAND=" + command}
	for _, name := range []string{"CNI_CONTAINERID", "CNI_NETNS", "CNI_IFNAME", "CNI_PATH", "PATH"} {
		child.Env = append(child.Env, name+"="+c.getenv(name))
	}
	// A runtime that abandons the command kills only this process.
	child.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	if output, err := child.CombinedOutput(); err != nil {
		return fmt.Errorf("%s of %s: %w: %.1000s", command, path, err, output)
	}
	return nil
}

// findPlugin returns "" if no directory of CNI_PATH has the executable name.
func (c *invocation) findPlugin(name string) string {
	for _, directory := range filepath.SplitList(c.getenv("CNI_PATH")) {
		if path := filepath.Join(directory, name); directory != "" && unix.Access(path, unix.X_OK) == nil {
			return path
		}
	}
	return ""
}
