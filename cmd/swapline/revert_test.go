package main

import "testing"

func FuzzParseWhen(f *testing.F) {
	for _, text := range []string{"12", "0", "-3", "10m", "-1s", "2027-01-06T15:04:05Z", "2027-01-06 15:04", "0001-01-01T00:00:00Z", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		revision, moment, err := parseWhen(text)
		if names := revision > 0 || moment.Ago > 0 || !moment.Time.IsZero(); names != (err == nil) {
			t.Fatalf("%q gave %d, %v and %v", text, revision, moment, err)
		}
	})
}
