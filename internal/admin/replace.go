package admin

import "github.com/swapline/swapline/internal/cluster/replace"

// Replace gives a voter's place to a read replica, or says how far that has got. It needs the root role.
const Replace Method[replace.Order, replace.Progress] = "Replace"
