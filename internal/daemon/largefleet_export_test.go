package daemon

import "ringlet/internal/protocol/node"

// RunOnLoop returns the result of action, which runs on the event loop.
func (d *Daemon) RunOnLoop(action func(*node.Node) error) error {
	i := d.current.Load()
	_, err := awaitLoop(i, queryTimeout, func(done func(struct{}, error)) { done(struct{}{}, action(i.node)) })
	return err
}
