package plugin

import (
	"strconv"

	"github.com/valyala/fastjson"

	"ringlet/internal/platform/netns"
)

// requestAllocation sends the PUT of an ADD, with the attributes of the container.
func (c *invocation) requestAllocation(request *addRequest) (*fastjson.Value, error) {
	body := c.describeContainer(request.namespace)
	if request.pool != "" {
		body.Set("pool", c.encodeString(request.pool))
	}
	for index, address := range request.static {
		if address.IsValid() {
			body.Set(families[index].keyPrefix+"address", c.arena.NewString(address.String()))
		}
	}
	if request.vacatedNamespace.Inode != 0 {
		body.Set("vacated_netns", c.encodeNamespace(request.vacatedNamespace))
	}
	reply, err := c.callDaemon("PUT", formatAllocationPath(request.id), body.String())
	// No start may fail for an attribute, such as a name that is too long, or a field that an older daemon rejects.
	// The namespace is omitted last, because the daemon needs it to refuse a repetition from another one.
	for _, key := range []string{"name", "vacated_netns", "netns"} {
		if getErrorCode(err) == codeInvalidConfig && body.Exists(key) {
			body.Del(key)
			reply, err = c.callDaemon("PUT", formatAllocationPath(request.id), body.String())
		}
	}
	return reply, err
}

// describeContainer returns the attributes of api.AllocationRequest that are known.
func (c *invocation) describeContainer(reference netns.Reference) *fastjson.Value {
	attributes := c.arena.NewObject()
	if name := findContainerName(c.getenv("CNI_ARGS")); name != "" {
		attributes.Set("name", c.encodeString(name))
	}
	if reference.Path != "" {
		attributes.Set("netns", c.encodeNamespace(reference))
	}
	return attributes
}

// encodeNamespace returns an api.Namespace.
func (c *invocation) encodeNamespace(reference netns.Reference) *fastjson.Value {
	namespace := c.arena.NewObject()
	namespace.Set("path", c.arena.NewString(reference.Path))
	namespace.Set("inode", c.arena.NewNumberString(strconv.FormatUint(reference.Inode, 10)))
	namespace.Set("cookie", c.arena.NewNumberString(strconv.FormatUint(reference.Cookie, 10)))
	return namespace
}

func decodeNamespace(namespace *fastjson.Value) netns.Reference {
	return netns.Reference{Path: string(namespace.GetStringBytes("path")), Inode: namespace.GetUint64("inode"), Cookie: namespace.GetUint64("cookie")}
}

// findContainerName returns the NAMESPACE/NAME in CNI_ARGS, or "". Podman uses these keys too.
func findContainerName(arguments string) string {
	namespace, name := findArgument(arguments, "K8S_POD_NAMESPACE"), findArgument(arguments, "K8S_POD_NAME")
	if namespace == "" || name == "" {
		return name
	}
	return namespace + "/" + name
}
