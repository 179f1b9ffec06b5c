// Package isolation implements duplicates.Interfaces on the kernel's network namespaces.
package isolation

import (
	"errors"

	"ringlet/internal/core/block"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/duplicates"
)

// Interfaces runs each call on a goroutine of its own, after the previous one. Its methods may be
// called only on the event loop.
type Interfaces struct {
	post           func(callback func())
	removeMappings func(block.Offset) error
	// previous is closed once the latest call has taken effect. It is nil before the first call.
	previous chan struct{}
}

// NewInterfaces takes the function that runs a callback on the event loop, and the one that removes the port mappings to an address.
func NewInterfaces(post func(callback func()), removeMappings func(block.Offset) error) *Interfaces {
	return &Interfaces{post: post, removeMappings: removeMappings}
}

// IsConnected implements duplicates.Interfaces. A namespace that cannot be read proves nothing.
func (i *Interfaces) IsConnected(container duplicates.Container, done func(isConnected bool)) {
	isConnected := false
	i.runInOrder(func() {
		for _, namespace := range container.Namespaces {
			hasInterface, _ := netns.Reference(namespace).IsConnected(container.Addresses)
			isConnected = isConnected || hasInterface
		}
	}, func() { done(isConnected) })
}

// Disconnect implements duplicates.Interfaces.
func (i *Interfaces) Disconnect(container duplicates.Container, done func(isFound bool, err error)) {
	isFound := false
	var failures error
	i.runInOrder(func() {
		for _, namespace := range container.Namespaces {
			hasInterface, err := netns.Reference(namespace).Disconnect(container.Addresses)
			isFound = isFound || hasInterface
			if !errors.Is(err, netns.ErrNotVisible) {
				failures = errors.Join(failures, err)
			}
		}
		if isFound {
			// The container's published ports would now lead to the holder on the other host.
			failures = errors.Join(failures, i.removeMappings(container.Offset))
		}
	}, func() { done(isFound, failures) })
}

func (i *Interfaces) runInOrder(work, done func()) {
	previous, finished := i.previous, make(chan struct{})
	i.previous = finished
	go func() {
		if previous != nil {
			<-previous
		}
		work()
		i.post(done)
		close(finished)
	}()
}
