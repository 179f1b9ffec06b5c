package main

import (
	"runtime"
	"syscall"
)

const createFlags = syscall.NLM_F_CREATE | syscall.NLM_F_EXCL

// vethPair is one attachment. index selects its interface indexes, addresses and host port.
type vethPair struct {
	index                                  uint32
	hasIPv6, hasPort                       bool
	namespace, hostSocket, containerSocket int
}

// checkError panics unless err is nil.
func checkError(operation string, err error) {
	if err != nil {
		panic(operation + ": " + err.Error())
	}
}

type payload []byte

func encodeWords(words ...uint32) (encoded payload) {
	encoded = make(payload, 0, 64)
	for _, word := range words {
		encoded = append(encoded, byte(word), byte(word>>8), byte(word>>16), byte(word>>24))
	}
	return encoded
}

func (p payload) addAttribute(kind uint32, value []byte) payload {
	p = append(append(p, encodeWords(uint32(4+len(value))|kind<<16)...), value...)
	return append(p, make([]byte, -len(value)&3)...)
}

func (p payload) addString(kind uint32, value string) payload {
	return p.addAttribute(kind, []byte(value+"\x00"))
}

func encodeMessage(kind, flags uint32, body payload) payload {
	return append(encodeWords(uint32(16+len(body)), kind|(flags|syscall.NLM_F_REQUEST)<<16, kind, 0), body...)
}

func sendMessages(socket int, operation string, messages ...payload) {
	var buffer [2048]byte
	datagram := buffer[:0]
	for _, message := range messages {
		datagram = append(datagram, message...)
	}
	_, err := syscall.Write(socket, datagram)
	checkError(operation, err)
	if count, _ := syscall.Read(socket, buffer[:]); count >= 20 && buffer[4] == syscall.NLMSG_ERROR && buffer[16] != 0 {
		checkError(operation, syscall.Errno(-buffer[16]))
	}
}

func openSocket(protocol int) int {
	socket, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_RAW|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, protocol)
	checkError("open a netlink socket", err)
	return socket
}

func openFile(path string, flags int) int {
	descriptor, err := syscall.Open(path, flags|syscall.O_CLOEXEC, 0)
	checkError("open "+path, err)
	return descriptor
}

func enterNamespace(descriptor int) {
	if _, _, errno := syscall.RawSyscall(setnsSyscall, uintptr(descriptor), syscall.CLONE_NEWNET, 0); errno != 0 {
		checkError("setns", errno)
	}
}

// openSockets precedes every other method.
func (p *vethPair) openSockets(namespacePath string) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original := openFile("/proc/thread-self/ns/net", 0)
	p.namespace, p.hostSocket = openFile(namespacePath, 0), openSocket(syscall.NETLINK_ROUTE)
	enterNamespace(p.namespace)
	p.containerSocket = openSocket(syscall.NETLINK_ROUTE)
	enterNamespace(original)
}

var hostMAC, containerMAC = []byte{2, 0, 0, 0, 0, 1}, []byte{6, 0, 0, 0, 0, 1}

func (p *vethPair) getIndexes() (host, container uint32) { return 1<<24 + p.index, 2<<24 + p.index }

func (p *vethPair) getAddress() []byte { return []byte{10, 2, byte(p.index >> 8), byte(p.index)} }

func (p *vethPair) formatName(prefix string) string {
	for shift := 0; shift < 20; shift += 4 {
		prefix += string(rune('a' + p.index>>shift&15))
	}
	return prefix
}

func describeEnd(index uint32, name string, mac []byte) payload {
	const transmitQueues, receiveQueues = 31, 32
	return encodeWords(0, index, 0, 0).addString(syscall.IFLA_IFNAME, name).addAttribute(syscall.IFLA_ADDRESS, mac).
		addAttribute(transmitQueues, encodeWords(1)).addAttribute(receiveQueues, encodeWords(1))
}

const namespaceAttribute = 28

func (p *vethPair) createEnds(peer payload) {
	host, _ := p.getIndexes()
	information := payload{}.addString(1, "veth").addAttribute(2, payload{}.addAttribute(1, peer))
	sendMessages(p.hostSocket, "create the pair",
		encodeMessage(syscall.RTM_NEWLINK, createFlags, describeEnd(host, p.formatName("vethf"), hostMAC).addAttribute(syscall.IFLA_LINKINFO, information)),
		encodeMessage(syscall.RTM_GETLINK, 0, encodeWords(0, host, 0, 0)))
	if !p.hasIPv6 {
		setting := openFile("/proc/sys/net/ipv6/conf/"+p.formatName("vethf")+"/disable_ipv6", syscall.O_WRONLY)
		_, err := syscall.Write(setting, []byte("1"))
		checkError("disable IPv6", err)
	}
}

func (p *vethPair) activateEnds() {
	const familyAttribute, addressGenerationMode = 26, 8
	mode := payload{}.addAttribute(syscall.AF_INET6, payload{}.addAttribute(addressGenerationMode, []byte{1}))
	host, container := p.getIndexes()
	for _, end := range [][2]uint32{{uint32(p.hostSocket), host}, {uint32(p.containerSocket), container}} {
		sendMessages(int(end[0]), "set the interface up",
			encodeMessage(syscall.RTM_SETLINK, 0, encodeWords(0, end[1], 0, 0).addAttribute(familyAttribute, mode)),
			encodeMessage(syscall.RTM_SETLINK, 0, encodeWords(0, end[1], syscall.IFF_UP, syscall.IFF_UP)))
	}
}

// createLinks creates the pair with one end in the container, and sets both ends up.
func (p *vethPair) createLinks() {
	_, container := p.getIndexes()
	p.createEnds(describeEnd(container, "eth0", containerMAC).addAttribute(namespaceAttribute, encodeWords(uint32(p.namespace))))
	p.activateEnds()
}

func encodeRoute(family, scope, flags, index uint32, destination []byte) payload {
	route := encodeWords(family|uint32(len(destination))<<11, syscall.RT_TABLE_MAIN|syscall.RTPROT_BOOT<<8|scope<<16|syscall.RTN_UNICAST<<24, flags).
		addAttribute(syscall.RTA_OIF, encodeWords(index))
	if destination == nil {
		return route
	}
	return route.addAttribute(syscall.RTA_DST, destination)
}

func encodeNeighbor(family, index uint32, address, mac []byte) payload {
	const permanentState = 0x80
	return encodeMessage(syscall.RTM_NEWNEIGH, syscall.NLM_F_CREATE|syscall.NLM_F_REPLACE, encodeWords(family, index, permanentState).addAttribute(1, address).addAttribute(2, mac))
}

// configureAddresses adds the addresses, neighbors and routes of both ends.
func (p *vethPair) configureAddresses() {
	host, container := p.getIndexes()
	var containerMessages, hostMessages []payload
	addFamily := func(family, routeFlags uint32, address, gateway []byte) {
		containerMessages = append(containerMessages,
			encodeMessage(syscall.RTM_NEWADDR, createFlags, encodeWords(family|uint32(len(address))<<11|syscall.IFA_F_NODAD<<16, container).addAttribute(syscall.IFA_LOCAL, address)),
			encodeNeighbor(family, container, gateway, hostMAC),
			encodeMessage(syscall.RTM_NEWROUTE, createFlags, encodeRoute(family, 0, routeFlags, container, nil).addAttribute(syscall.RTA_GATEWAY, gateway)))
		hostMessages = append(hostMessages, encodeNeighbor(family, host, address, containerMAC),
			encodeMessage(syscall.RTM_NEWROUTE, createFlags, encodeRoute(family, syscall.RT_SCOPE_LINK, 0, host, address)))
	}
	addFamily(syscall.AF_INET, syscall.RTNH_F_ONLINK, p.getAddress(), []byte{169, 254, 1, 1})
	if p.hasIPv6 {
		addFamily(syscall.AF_INET6, 0, append([]byte{0xfd, 0, 0, 2, 11: 0}, p.getAddress()...), []byte{0xfe, 0x80, 15: 1})
	}
	sendMessages(p.containerSocket, "configure the container's end", containerMessages...)
	sendMessages(p.hostSocket, "configure the host's end", append(hostMessages, encodeMessage(syscall.RTM_GETLINK, 0, encodeWords(0, host, 0, 0)))...)
}

// deleteLinks deletes the host's IPv4 route first. The kernel then does not walk all IPv4 routes.
func (p *vethPair) deleteLinks() {
	host, _ := p.getIndexes()
	sendMessages(p.hostSocket, "delete the pair",
		encodeMessage(syscall.RTM_DELROUTE, 0, encodeRoute(syscall.AF_INET, syscall.RT_SCOPE_LINK, 0, host, p.getAddress())),
		encodeMessage(syscall.RTM_DELLINK, 0, encodeWords(0, host, 0, 0)))
}

// updatePort adds or deletes one element of the map that the benchmark has created.
func (p *vethPair) updatePort(isPublished bool) {
	if !p.hasPort {
		return
	}
	const subsystem, newElement, deleteElement, batchBegin, batchEnd, nested = 10, 12, 14, 16, 17, 0x8000
	port, kind := 10000+p.index%50000, uint32(deleteElement)
	element := payload{}.addAttribute(nested|1, payload{}.addAttribute(1, []byte{byte(port >> 8), byte(port)}))
	if isPublished {
		kind, element = newElement, element.addAttribute(nested|2, payload{}.addAttribute(1, append(p.getAddress(), 0, 80, 0, 0)))
	}
	body := encodeWords(syscall.AF_INET).addString(1, "floor").addString(2, "ports").addAttribute(nested|3, payload{}.addAttribute(nested|1, element))
	sendMessages(openSocket(syscall.NETLINK_NETFILTER), "update the port map", encodeMessage(batchBegin, 0, payload{0, 0, 0, subsystem}),
		encodeMessage(subsystem<<8|kind, syscall.NLM_F_CREATE, body), encodeMessage(batchEnd, 0, payload{0, 0, 0, subsystem}))
}
