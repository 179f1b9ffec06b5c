package simulator

import (
	"bytes"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

func (c *Cluster) isTracing() bool { return c.Options.Trace != nil }

// Tracef adds a line to the trace.
func (c *Cluster) Tracef(format string, arguments ...any) { c.writeTrace("*", format, arguments) }

// Tracef adds a line about the host to the trace.
func (h *Host) Tracef(format string, arguments ...any) {
	h.cluster.writeTrace(h.Config.Name, format, arguments)
}

func (c *Cluster) writeTrace(subject, format string, arguments []any) {
	if c.isTracing() {
		fmt.Fprintf(c.Options.Trace, "%11.6f %-5s %s\n", c.Now().Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}

// TraceState adds the state, ring and epochs of every host that is alive to the trace.
func (c *Cluster) TraceState() {
	for _, h := range c.Hosts {
		if !c.isTracing() || !h.IsAlive() || h.Node == nil {
			continue
		}
		local := h.Node.Replica
		h.Tracef("state: %s as %s, running %t, adopted %s, held %s", h.Node.State(), c.formatValue(h.ID()), h.IsRunning(),
			c.formatValue(slices.Collect(h.adopted.Spans())), c.formatValue(slices.Collect(h.held.Spans())))
		h.Tracef("state: ring %s", c.formatValue(slices.Collect(local.Ring().Ranges(local.Ring().Span()))))
		for _, newest := range local.Epochs() {
			h.Tracef("state: epoch %s", c.formatValue(newest))
		}
	}
}

func (h *Host) traceChange(change replica.Change) {
	switch {
	case !h.cluster.isTracing():
	case change.Epoch != nil:
		h.Tracef("store epoch from link %d: %s", change.Source, h.cluster.formatValue(change.Epoch))
	case change.Genesis != nil:
		h.Tracef("store genesis from link %d: cluster %s", change.Source, change.Genesis.Cluster)
	case len(change.Changed) > 0:
		h.Tracef("merge from link %d: %s", change.Source, h.cluster.formatValue(change.Changed))
	}
}

// traceWriter adds a host's log records to the trace.
type traceWriter struct{ host *Host }

func (w traceWriter) Write(line []byte) (int, error) {
	w.host.Tracef("log: %s", bytes.TrimSpace(line))
	return len(line), nil
}

func (h *Host) newLogger() *slog.Logger {
	if !h.cluster.isTracing() {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(traceWriter{h}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

// formatValue is like the verb %+v, but follows pointers, omits zero and
// descriptive fields, and shows identities as NAME@EPOCH.
func (c *Cluster) formatValue(value any) string {
	switch typed := value.(type) {
	case hostid.Node:
		if host := c.byNode[typed]; host != nil && host.Successor != nil {
			return host.String() + "(old)"
		} else if host != nil {
			return host.String()
		}
	case hostid.ID:
		if typed.IsPool() {
			return "pool-" + typed.Domain.String()
		}
		return fmt.Sprintf("%s@%d", c.formatValue(typed.Node), typed.Epoch)
	case block.Span:
		return fmt.Sprintf("[%d,%d)", typed.First, typed.End)
	case ring.Record:
		return fmt.Sprintf("(%s v%d.%d to %s by %s eligible %d)", c.formatValue(typed.Span), typed.Version.Generation,
			typed.Version.Counter, c.formatValue(typed.Owner), c.formatValue(typed.Author), typed.AuthorEpoch)
	case block.Block:
		return typed.Prefix.String()
	case []byte:
		return fmt.Sprintf("<%d bytes>", len(typed))
	}
	var parts []string
	switch reflected := reflect.ValueOf(value); reflected.Kind() {
	case reflect.Pointer:
		if reflected.IsNil() {
			return "nil"
		}
		return c.formatValue(reflected.Elem().Interface())
	case reflect.Slice:
		for index := range reflected.Len() {
			parts = append(parts, c.formatValue(reflected.Index(index).Interface()))
		}
		return "[" + strings.Join(parts, " ") + "]"
	case reflect.Struct:
		for field, content := range reflected.Fields() {
			if field.IsExported() && !content.IsZero() && !slices.Contains([]string{"Name", "Endpoint", "MachineID"}, field.Name) {
				parts = append(parts, field.Name+":"+c.formatValue(content.Interface()))
			}
		}
		return "{" + strings.Join(parts, " ") + "}"
	default:
		return fmt.Sprint(value)
	}
}
