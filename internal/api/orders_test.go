package api_test

import "testing"

func TestTheLogNamesWhoGaveAnOrder(t *testing.T) {
	y := startTenancy(t)
	n := y.follower()
	y.succeeds(n, "upgrade hold")
	y.logs(n, `made a change" .*call=Hold by=root from=127`)
	y.succeeds(n, "upgrade finish")
	y.logs(n, `made a change" .*call=Finish by=root from=127`)
	y.succeeds(y.Node(3), "drain --over=0s "+y.Node(3).ClientURL)
	y.logs(y.Node(3), `made a change" .*call=Begin by=root from=127\S+ order=drain`)
}
