//go:build external

package clienttest

import "testing"

func TestTheChartRestoresFromOnePrefixAndShipsToAnother(t *testing.T) {
	t.Parallel()
	c := controlPlane{swap: &swap{t: t, ctx: t.Context()}, home: t.TempDir(), namespace: "default"} // none runs
	drill := "template swapline " + chart + leastValues +
		" --set archive.enabled=true,archive.endpoint=http://storage.invalid," +
		"archive.bucket=s3://backups/drill,restore.bucket=s3://backups/prod,restore.until=5"
	c.expect("s3://backups/prod", c.command("helm", drill+",task=restore"))
	c.expect("s3://backups/drill", c.command("helm", drill))
}
