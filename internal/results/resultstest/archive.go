package resultstest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/halcyon-daq/butterfly/internal/frame"
)

// An Archive is a results.Archive. It panics if a key is given two contents. The
// zero value is empty, and it is safe for concurrent use.
type Archive struct {
	Dark atomic.Bool  // Put fails
	Gets atomic.Int64 // counts the calls of Get

	objects sync.Map
}

// Put stores an object, unless a site is dark.
func (a *Archive) Put(_ context.Context, key frame.Key, data []byte) error {
	if a.Dark.Load() {
		return errors.New("a site is dark")
	}
	if old, _ := a.objects.LoadOrStore(key, data); !bytes.Equal(old.([]byte), data) {
		panic(fmt.Sprintf("%s was given other bytes", key))
	}
	return nil
}

// Get returns an object.
func (a *Archive) Get(_ context.Context, key frame.Key) ([]byte, error) {
	a.Gets.Add(1)
	if data, ok := a.objects.Load(key); ok {
		return data.([]byte), nil
	}
	return nil, fmt.Errorf("%s is not in the archive", key)
}
