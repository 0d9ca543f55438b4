package fork

import "errors"

// Nothing returns these any more.
var ErrStandoff, ErrLostWrites = errors.New("stand-off"), errors.New("lost writes")
