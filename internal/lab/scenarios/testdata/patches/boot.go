package join

func drawBoot() uint64 { return 1 }
