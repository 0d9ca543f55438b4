package server

import (
	"bytes"
	"io"
	"testing"
)

func TestLinesThatAStalledLogHasNoRoomForAreCounted(t *testing.T) {
	const lines, size = 3000, 1 << 10
	reader, writer := io.Pipe()
	log, dropped := NewLogWriter(writer), make(chan int64, 1)
	log.Dropped = func(lines int64) { dropped <- lines }
	for range lines {
		_, _ = log.Write(bytes.Repeat([]byte("x"), size))
	}
	read := make(chan int64)
	go func() { n, _ := io.Copy(io.Discard, reader); read <- n }()
	lost := <-dropped
	log.queue.Wait()
	check(t, writer.Close())
	if got := <-read; got > logBacklog+size || got/size+lost != lines {
		t.Errorf("of %d lines, %d were written and %d counted as dropped", lines, got/size, lost)
	}
}
