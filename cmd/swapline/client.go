package main

import (
	"crypto/tls"
	"encoding/json"
	"os"
	"strings"

	"github.com/swapline/swapline/internal/certs"
)

// clientTLS has the flags of the commands that call a running cluster.
type clientTLS struct {
	CACert string `name:"cacert" placeholder:"FILE" env:"SWAPLINE_CACERT" help:"Authority that signed the replicas' certificates."`
	Cert   string `placeholder:"FILE" and:"pair" env:"SWAPLINE_CERT" help:"Certificate to show, if the replicas ask for one."`
	Key    string `placeholder:"FILE" and:"pair" env:"SWAPLINE_KEY" help:"Its key."`
}

func (c clientTLS) config() (*tls.Config, error) {
	return certs.Dialling(c.CACert, c.Cert, c.Key)
}

// urls gives a scheme to each endpoint that has none.
func (c clientTLS) urls(endpoints []string) (urls []string) {
	scheme := "http://"
	if c.CACert+c.Cert != "" {
		scheme = "https://"
	}
	for _, endpoint := range endpoints {
		if !strings.Contains(endpoint, "://") {
			endpoint = scheme + endpoint
		}
		urls = append(urls, endpoint)
	}
	return urls
}

func printJSON[T any](value T) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
