package main

import (
	"context"
	"fmt"
	"net/netip"
	"sync"

	"github.com/valyala/fasthttp"
	etcd "go.etcd.io/etcd/client/v3"
)

// allocator stores one key per address and one per ID. It is the only writer
// under keyPrefix, so its transactions never conflict.
type allocator struct {
	client    *etcd.Client
	keyPrefix string
	prefix    netip.Prefix
	gateway   netip.Addr
	// addressKeys maps an ID's key to its address's key, which saves a read per release.
	addressKeys sync.Map

	mutex  sync.Mutex
	cursor netip.Addr
}

func newAllocator(client *etcd.Client, keyPrefix string, prefix netip.Prefix) *allocator {
	gateway := prefix.Addr().Next()
	return &allocator{client: client, keyPrefix: keyPrefix, prefix: prefix, gateway: gateway, cursor: gateway}
}

func (a *allocator) serveRequest(request *fasthttp.RequestCtx) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	idKey := a.keyPrefix + string(request.RequestURI())
	var err error
	if request.IsDelete() {
		request.SetStatusCode(fasthttp.StatusNoContent)
		err = a.releaseAddress(ctx, idKey)
	} else {
		var address string
		address, err = a.allocateAddress(ctx, idKey)
		request.SetBodyString(fmt.Sprintf(`{"address":%q,"prefix_length":%d,"gateway":%q}`, address, a.prefix.Bits(), a.gateway))
	}
	if err != nil {
		request.Error(err.Error(), fasthttp.StatusServiceUnavailable)
	}
}

func (a *allocator) allocateAddress(ctx context.Context, idKey string) (string, error) {
	for {
		address := a.advanceCursor().String()
		addressKey := a.keyPrefix + "/addresses/" + address
		reply, err := a.client.Txn(ctx).
			If(etcd.Compare(etcd.CreateRevision(addressKey), "=", 0), etcd.Compare(etcd.CreateRevision(idKey), "=", 0)).
			Then(etcd.OpPut(addressKey, idKey), etcd.OpPut(idKey, address)).
			Else(etcd.OpGet(idKey)).Commit()
		if err != nil {
			return "", err
		}
		if reply.Succeeded {
			a.addressKeys.Store(idKey, addressKey)
			return address, nil
		}
		if existing := reply.Responses[0].GetResponseRange().Kvs; len(existing) > 0 {
			return string(existing[0].Value), nil
		}
	}
}

func (a *allocator) releaseAddress(ctx context.Context, idKey string) error {
	addressKey, found := a.addressKeys.LoadAndDelete(idKey)
	if !found {
		return nil
	}
	_, err := a.client.Txn(ctx).Then(etcd.OpDelete(idKey), etcd.OpDelete(addressKey.(string))).Commit()
	return err
}

func (a *allocator) advanceCursor() netip.Addr {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.cursor = a.cursor.Next(); !a.prefix.Contains(a.cursor.Next()) {
		a.cursor = a.gateway.Next()
	}
	return a.cursor
}
