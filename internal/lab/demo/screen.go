package demo

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// colour is an ANSI graphics code.
type colour int

const (
	plain  colour = 0
	faint  colour = 2
	red    colour = 31
	green  colour = 32
	yellow colour = 33
	cyan   colour = 36
)

// leastColumns is the width below which the panel would wrap, and so could
// not be erased.
const leastColumns = 78

// screen is lines that stay, and under them a panel that is replaced. On
// anything but a terminal there is no panel and no colour.
type screen struct {
	out        io.Writer
	terminal   bool
	coloured   bool
	panelLines int
}

func newScreen(out io.Writer) *screen {
	s := &screen{out: out}
	if file, ok := out.(*os.File); ok && os.Getenv("TERM") != "dumb" {
		size, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ)
		s.terminal = err == nil && size.Col >= leastColumns
	}
	s.coloured = s.terminal && os.Getenv("NO_COLOR") == ""
	return s
}

func (s *screen) live() bool { return s.terminal }

func (s *screen) paint(c colour, text string) string {
	if !s.coloured {
		return text
	}
	return fmt.Sprintf("\x1b[%dm%s\x1b[0m", c, text)
}

// print erases the panel and adds lines that stay.
func (s *screen) print(lines ...string) {
	s.draw(lines)
	s.panelLines = 0
}

// draw replaces the panel, in one write so that it does not flicker.
func (s *screen) draw(lines []string) {
	var frame strings.Builder
	if s.panelLines > 0 {
		fmt.Fprintf(&frame, "\x1b[%dF\x1b[J", s.panelLines)
	}
	for _, line := range lines {
		frame.WriteString(line + "\n")
	}
	fmt.Fprint(s.out, frame.String())
	s.panelLines = len(lines)
}
