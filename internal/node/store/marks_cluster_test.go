package store_test

import (
	"testing"

	"github.com/swapline/swapline/internal/epoch"
	"github.com/swapline/swapline/internal/node/datadir"
	"github.com/swapline/swapline/internal/node/store"
	"github.com/swapline/swapline/internal/node/store/storetest"
)

// Promises: fork-11.
func TestAMarkThatArrivesAfterAChangeOfClusterStopsNothing(t *testing.T) {
	d := storetest.Found(t, store.Retention{}, self)
	mark := datadir.Mark{Name: epoch.Name{Cluster: storetest.Cluster, Term: 2, ID: 7}, Foreign: true}
	must(t, d.AddMarks(mark))
	storetest.Equal(t, "stopped in its own cluster", d.Forked(), true)

	must(t, d.ChangeCluster(storetest.Cluster+1))
	storetest.Equal(t, "stopped after the change", d.Forked(), false)
	must(t, d.AddMarks(mark))
	storetest.Equal(t, "stopped by the late mark", d.Forked(), false)
	storetest.Equal(t, "saved marks", len(d.Identity().Marks), 0)
}

// Promises: fork-11.
func TestAMarkOfAWholeClusterStopsOnlyTheClusterThatMetIt(t *testing.T) {
	voter, reader := storetest.Found(t, store.Retention{}, self), storetest.Found(t, store.Retention{}, self)
	must(t, voter.AddMarks(datadir.Mark{Name: epoch.Name{Cluster: storetest.Cluster + 1}, Foreign: true}))
	must(t, reader.AddMarks(voter.Marks()...))
	storetest.Equal(t, "stopped in the voter's cluster", reader.Forked(), true)

	must(t, reader.ChangeCluster(storetest.Cluster+1))
	must(t, reader.AddMarks(voter.Marks()...))
	storetest.Equal(t, "stopped by the late mark", reader.Forked(), false)
}
