package rpc

// EachClient visits each HTTP/2 connection, with the number of its open calls. It holds no lock meanwhile.
// Of last, which stands for the connection's last call, only what says who the client is may be used.
func (s *Server) EachClient(visit func(last *Stream, calls int)) {
	last := new(Stream)
	for _, c := range s.poller.snapshot() {
		c.mu.Lock()
		metadata, calls := c.metadata, c.streams.count
		c.mu.Unlock()
		if metadata == nil { // a set of its own, since a memo must not pass from one connection to another
			metadata = new(metadataSet)
		}
		last.conn, last.metadata = c, metadata
		visit(last, calls)
	}
}
