package admin

// ListClients lists one replica's gRPC clients whose user or address has some text. It needs the power to monitor.
const ListClients Method[string, ClientList] = "ListClients"

// A ClientList has those with the most connections first.
type ClientList struct {
	Clients []Clients `json:"clients"`
	// LeftOut counts the rows past the most that a list has.
	LeftOut int `json:"leftOut,omitempty"`
}

// A ClientName is what the connections in a row share, going by their last calls.
type ClientName struct {
	User    string `json:"user"`
	Address string `json:"address"`
	Agent   string `json:"agent"`
}

// Clients are the connections of one name, and their open calls and streams.
type Clients struct {
	ClientName
	Connections int `json:"connections"`
	Calls       int `json:"calls"`
}
