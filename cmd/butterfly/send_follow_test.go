package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Bug 2218.
func TestOnlyAPlainNumberIsAFrames(t *testing.T) {
	const doubt = "cannot tell"
	for name, want := range map[string]string{
		"0_16bit.raw": doubt, "12_v2.raw": doubt, "12_uint16.raw": doubt, "frame12_ch3.raw": doubt,
		"12-100Hz.raw": doubt, "16bit_0.raw": "[0]", "run7_frame12.raw": "[12]", "run7_evt0012.raw": "[12]",
	} {
		f := following(t, t.TempDir())
		renameInto(f.dir, name, "a")
		f.look()
		if due, err := f.look(); !strings.Contains(fmt.Sprint(due, err), want) {
			t.Errorf("%s gives %v and %v, not %s", name, due, err, want)
		}
	}
}

// Bug 2401.
func TestNoRemovedOrOddFileStopsTheStream(t *testing.T) {
	dir, sent := t.TempDir(), ""
	for _, name := range []string{"0.raw", "1.raw", "2.raw", "2.log", "3.f32", "4.raw"} {
		renameInto(dir, name, "a")
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	for f, err := range followDirectory(ctx, dir, io.Discard) {
		if err != nil {
			if sent != "04" || !strings.Contains(err.Error(), "3.f32") || !strings.Contains(err.Error(), "2.log") {
				t.Errorf("it sent %q, and ended with %v", sent, err)
			}
			break
		}
		sent += fmt.Sprint(f.n)
		os.Remove(filepath.Join(dir, "1.raw"))
		interrupt()
	}
}

// Bugs 3251 and 3252.
func TestFurtherNamesShowWhichNumberCounts(t *testing.T) {
	forms := map[string]string{"run7_f%d.raw": "012", "%06d_cam_1.raw": "ended", "%d_16bit.raw": "ended"}
	for form, want := range forms {
		dir, got := t.TempDir(), ""
		for n := range 3 {
			renameInto(dir, fmt.Sprintf(form, n), "a")
		}
		for f, err := range followDirectory(t.Context(), dir, io.Discard) {
			if got += fmt.Sprint(f.n); err != nil && strings.Contains(err.Error(), "cannot tell") {
				got = got[1:] + "ended"
			}
			if err != nil || len(got) >= 3 {
				break
			}
		}
		if got != want {
			t.Errorf("%s gave %s, not %s", form, got, want)
		}
	}
}
