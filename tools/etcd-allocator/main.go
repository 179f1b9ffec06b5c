// Command etcd-allocator is the etcd peer of tools/benchmark-local. It serves the
// allocation and release requests of Ringlet's local API with one etcd transaction
// each. It is a module of its own, so that Ringlet does not depend on etcd's client.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
	etcd "go.etcd.io/etcd/client/v3"
)

const requestTimeout = 30 * time.Second

func main() {
	socketPath := flag.String("socket", "", "`path` of the Unix socket to serve")
	endpoints := flag.String("endpoints", "", "client `URL,...` of all etcd members")
	var prefix netip.Prefix
	flag.TextVar(&prefix, "cidr", prefix, "address block, as a `CIDR`")
	flag.Parse()
	if *socketPath == "" || *endpoints == "" || !prefix.IsValid() {
		log.Fatal("-socket, -endpoints and -cidr are required")
	}
	client, err := connectToLeader(strings.Split(*endpoints, ","))
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(fasthttp.ListenAndServeUNIX(*socketPath, 0o600, newAllocator(client, *socketPath, prefix).serveRequest))
}

// connectToLeader gives etcd its best case: no member has to forward a request.
func connectToLeader(endpoints []string) (*etcd.Client, error) {
	client, err := etcd.NewFromURLs(endpoints)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		for _, endpoint := range endpoints {
			if status, err := client.Status(ctx, endpoint); err == nil && status.Leader == status.Header.MemberId {
				return etcd.NewFromURL(endpoint)
			}
		}
	}
	return nil, fmt.Errorf("none of %v became the leader within %s", endpoints, requestTimeout)
}
