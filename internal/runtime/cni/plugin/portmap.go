package plugin

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/valyala/fastjson"
	"golang.org/x/sys/unix"

	"ringlet/internal/runtime/cni"
)

// placeholderMappings makes a DEL of portmap remove all of a container's rules, whatever its mappings were.
const placeholderMappings = `[{"hostPort": 1, "containerPort": 1, "protocol": "tcp"}]`

func (c *invocation) getPortMappings() *fastjson.Value {
	return findMember(findMember(c.config, "runtimeConfig"), "portMappings")
}

// runPortmap runs the standard plugin portmap for the attachment id. As an entry of the chain,
// portmap would cost every container a second process. result is that of the ADD, or nil for a DEL.
func (c *invocation) runPortmap(id string, result *fastjson.Value) error {
	return c.runPortmapBackend(id, result, "")
}

// runPortmapBackend is runPortmap with portmap's option backend, unless that is empty.
func (c *invocation) runPortmapBackend(id string, result *fastjson.Value, backend string) error {
	attachment, _ := cni.ParseAllocationID(id)
	command, portMappings := "ADD", c.getPortMappings()
	if result == nil {
		command, portMappings = "DEL", fastjson.MustParse(placeholderMappings)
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
	mappings.Set("portMappings", portMappings)
	config.Set("cniVersion", version)
	config.Set("name", c.arena.NewString(attachment.Network))
	config.Set("type", c.arena.NewString("portmap"))
	config.Set("runtimeConfig", mappings)
	if backend != "" {
		config.Set("backend", c.arena.NewString(backend))
	}
	if result != nil {
		result.Set("cniVersion", version)
		config.Set("prevResult", result)
	}
	// It has no deadline: concurrent starts share the processors and the xtables lock, and would fail each other.
	child := newChildCommand(path)
	child.Stdin = bytes.NewReader(config.MarshalTo(nil))
	child.Env = append(os.Environ(), "CNI_COMMAND="+command, "CNI_CONTAINERID="+attachment.ContainerID, "CNI_IFNAME="+attachment.Interface)
	if result == nil {
		child.Env = append(child.Env, "CNI_NETNS=")
	}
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
