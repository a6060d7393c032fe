package protocol

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatWasAnsweringIsAskedAgainAtOnceAndThenAfterPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		var asked []time.Duration
		began := time.Now()
		follow(ctx, func(Heard) (Life, error) {
			switch asked = append(asked, time.Since(began)); len(asked) {
			case 1:
				return Life{Boot: 7}, nil
			case 5:
				stop()
			}
			return Life{}, io.ErrUnexpectedEOF
		}, func(Life) {})
		if want := []time.Duration{0, 0, 0, Redial, 2 * Redial}; !slices.Equal(asked, want) {
			t.Errorf("it is asked at %v, and not at %v", asked, want)
		}
	})
}
