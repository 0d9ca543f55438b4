package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/swapline/swapline/internal/api"
	"github.com/swapline/swapline/internal/rpc"
	"github.com/swapline/swapline/internal/wait"
)

const drainPoll = 100 * time.Millisecond

// reservedTries allows for a burst of other clients, which hold the reserved connections until they are refused.
const reservedTries = 20

const fullReplicaAdvice = `the replica closed the connection, as release 6 does at its limit on connections. ` +
	`If its log says "too many connections", raise its open-file limit with ` +
	`"prlimit --pid PID --nofile=LIMIT", and try again`

type drainCommand struct {
	Endpoint string `arg:"" help:"The client URL of the replica to drain."`
	rootLogin
	Over    time.Duration `default:"10s" help:"The time over which its clients are moved."`
	Timeout time.Duration `default:"1m" help:"How much longer to wait until it is safe to stop."`
}

func (c *drainCommand) Help() string {
	return `The replica hands over the lead, sends its clients and read replicas elsewhere, and takes no new ones until it is restarted.
The command returns once it is safe to stop. It changes nothing while the other voters lack a healthy majority.`
}

func (c *drainCommand) Run(ctx context.Context) error {
	if c.Over < 0 || c.Over > api.MaxDrainTime {
		return fmt.Errorf("--over is %v: give a time from 0 to %v", c.Over, api.MaxDrainTime)
	}
	security, err := c.config()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Over+c.Timeout)
	defer cancel()
	pages := c.reach(ctx, security)
	for told := ""; ; {
		state, err := c.state(ctx, pages)
		switch {
		case ctx.Err() != nil && told != "":
			return errors.New("the replica is not safe to stop: " + told)
		case err != nil:
			return err
		case state.Obstacle != "":
			if state.Obstacle != told {
				fmt.Printf("Waiting: %s.\n", state.Obstacle)
			}
			told = state.Obstacle
		case state.Begun:
			fmt.Println("The replica is safe to stop.")
			return nil
		default:
			if err := c.invoke(ctx, []string{c.Endpoint}, api.BeginDrain, durationpb.New(c.Over), new(emptypb.Empty)); err != nil {
				if now, _ := c.state(ctx, pages); now.Obstacle == "" { // or else another drain has come first
					return err
				}
			}
		}
		wait.Sleep(ctx, drainPoll)
	}
}

// reach returns a client for the replica's pages. If the replica hangs up, as it does on others
// at its limit on connections, that client and the command's calls ask for reserved connections.
func (c *drainCommand) reach(ctx context.Context, security *tls.Config) *http.Client {
	pages := &http.Client{Transport: &http.Transport{TLSClientConfig: security}}
	_, err := c.state(ctx, pages)
	if !hungUp(err) {
		return pages
	}
	pages = &http.Client{Transport: &http.Transport{TLSClientConfig: security, DialContext: rpc.DialReserved}}
	c.dialOptions = []grpc.DialOption{grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return rpc.DialReserved(ctx, "tcp", address)
	})}
	for try := 0; try < reservedTries && hungUp(err) && wait.Sleep(ctx, drainPoll); try++ {
		_, err = c.state(ctx, pages)
	}
	return pages
}

func (c *drainCommand) state(ctx context.Context, pages *http.Client) (state api.DrainState, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(c.urls([]string{c.Endpoint})[0], "/")+api.DrainPath, nil)
	if err != nil {
		return state, err
	}
	response, err := pages.Do(request)
	if hungUp(err) {
		return state, fmt.Errorf("%w: %s", err, fullReplicaAdvice)
	}
	if err != nil {
		return state, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return state, fmt.Errorf("%s answered with status %d: give the client URL of a replica that has this release", request.URL, response.StatusCode)
	}
	err = json.NewDecoder(response.Body).Decode(&state)
	return state, err
}

// hungUp reports whether a connection was accepted, and then closed with no answer. The error depends on how far
// the request had got. If it had not been sent, net/http has one of its own, which it does not export.
func hungUp(err error) bool {
	for _, sign := range []error{io.EOF, net.ErrClosed, syscall.ECONNRESET, syscall.EPIPE} {
		if errors.Is(err, sign) {
			return true
		}
	}
	return err != nil && strings.Contains(err.Error(), "server closed idle connection")
}
