package e2e

import (
	"testing"

	"github.com/halcyon-daq/butterfly/client"
)

func TestTheStoresRereadAStreamPageByPage(t *testing.T) {
	const frames = 300
	shape := leanShape()
	shape.Sites[0].Workers, shape.Sites[1].Workers = 0, 0
	u := newUser(t, shape)
	data := noise(frames * 10)
	if o := u.pipe(data, "send 1 s000 --frame-size 10B"); o.code != 0 {
		t.Fatal(o)
	}
	u.eventually(0, "gaps 1 --site corbel", "all 300 frames are saved and here")
	c := must(client.New(u.Info().Connection, ""))
	defer c.Close()
	sums, pages := map[uint32]string{}, 0
	for page := (client.Rereading{}); pages == 0 || page.Next != 0; pages++ {
		page = must(c.Reread(t.Context(), "corbel", 1, "", "s000", page.Next))
		for _, checked := range page.Sound {
			sums[checked.Frame] = checked.Checksum
		}
	}
	if len(sums) != frames || pages < 2 {
		t.Fatalf("%d frames came in %d pages", len(sums), pages)
	}
	for _, f := range must(c.Frames(t.Context(), 1, "s000")) {
		if sums[f.Frame] != f.Checksum {
			t.Errorf("frame %d has %s, and not %s", f.Frame, sums[f.Frame], f.Checksum)
		}
	}
}
