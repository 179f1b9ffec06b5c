package env

// Resolver is implemented by a Transport whose endpoints may have several addresses.
type Resolver interface {
	// Resolve later calls done, on the event loop, with the IP:PORT of each address of endpoint.
	Resolve(endpoint string, done func(addresses []string, err error))
}
