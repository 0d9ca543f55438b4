// Command pauses runs another command, and then prints the longest time for which the machine kept a sleeper waiting.
//
// A test that holds real processes to time limits also fails when the host takes its processors away.
// The figure tells such a failure from a fault of the server. It excuses none: the exit status is the command's.
package main

import (
	"fmt"
	"os"
	"os/exec"
	"time"
)

const nap = 10 * time.Millisecond

func main() {
	if len(os.Args) < 2 {
		fmt.Fprintln(os.Stderr, "usage: pauses COMMAND [ARGUMENT...]")
		os.Exit(2)
	}
	command := exec.Command(os.Args[1], os.Args[2:]...)
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	ended := make(chan error)
	go func() { ended <- command.Run() }()

	var longest time.Duration
	var began time.Time
	for {
		before := time.Now()
		select {
		case <-time.After(nap):
			late := time.Since(before) - nap
			if late > longest {
				longest = late
				began = before
			}
		case err := <-ended:
			fmt.Printf("the host's longest pause: %d ms, at %s\n", longest.Milliseconds(), began.Format("15:04:05.000"))
			if err != nil {
				fmt.Println(err)
				os.Exit(1)
			}
			return
		}
	}
}
