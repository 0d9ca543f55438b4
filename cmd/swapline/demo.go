package main

import (
	"context"
	"os"

	"github.com/swapline/swapline/internal/lab/demo"
)

type demoCommand struct{}

func (demoCommand) Run(ctx context.Context) error { return demo.Run(ctx, os.Stdout) }
