package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/swapline/swapline/internal/node/seed"
	"github.com/swapline/swapline/internal/state"
)

type initCommand struct {
	DataDir string        `required:"" placeholder:"DIR" help:"One voter's empty data directory."`
	StoreID state.StoreID `placeholder:"ID" help:"The new store's ID, if its settings were written first (default: a random one)."`
}

func (c initCommand) Help() string {
	return `Run this once for a store, on one voter, as the user that runs it. It prints the store's ID. Start every
replica with that as --store-id. They bootstrap the store together, and no empty disk can do that again.`
}

func (c initCommand) Run() error {
	id := cmp.Or(c.StoreID, state.NewStoreID())
	if err := seed.Init(c.DataDir, id); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s will create a new store. Start every replica with this --store-id:\n", c.DataDir)
	_, err := fmt.Println(id)
	return err
}
