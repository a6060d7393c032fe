package results

import (
	"reflect"
	"testing"

	"github.com/halcyon-daq/butterfly/internal/model/attachment"
	"github.com/halcyon-daq/butterfly/internal/model/frame"
)

func TestAnnexesSurviveEncodingInAPackAndInItsSummary(t *testing.T) {
	at := testPass.series("s").At
	results := []*Result{
		{Key: at(9), Annex: &attachment.Layout{Size: 1, Sum: frame.SumOf(nil), LogSize: 2}},
		{Key: at(1)},
		{Key: at(4), Annex: &attachment.Layout{Files: 3, IndexSize: 5, IndexSum: frame.SumOf(nil)}},
	}
	if got, err := decodeResults(testPass, encodeResults(results)); err != nil || !reflect.DeepEqual(got, results) {
		t.Fatalf("got %v, %v", got, err)
	}
	summary := doneSet{}
	err := summary.addDeflated(deflate(doneSetOf(results)))
	o := summary["s"]
	if err != nil || !o.Annexed.Equal(frame.Span(4, 10)) || !o.Filed.Equal(frame.SetOf(4)) || !o.Suspect.Empty() {
		t.Fatalf("got %v, %v", summary, err)
	}
}
