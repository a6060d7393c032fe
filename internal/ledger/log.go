package ledger

import (
	"errors"
	"fmt"
	"log/slog"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// etcdLogger passes on etcd's errors and nothing less: it warns many times a
// second of each silent peer. Where etcd would end the process, the goroutine
// reports to fatal and stops for good.
func etcdLogger(log *slog.Logger, fatal chan<- error) *zap.Logger {
	return zap.New(&logCore{LevelEnabler: zapcore.ErrorLevel, log: log, fatal: fatal})
}

type logCore struct {
	zapcore.LevelEnabler
	log   *slog.Logger
	fatal chan<- error
}

func (c *logCore) With([]zapcore.Field) zapcore.Core { return c }

func (c *logCore) Sync() error { return nil }

func (c *logCore) Check(e zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(e.Level) {
		return checked
	}
	return checked.AddCore(e, c)
}

func (c *logCore) Write(e zapcore.Entry, fields []zapcore.Field) error {
	err := errors.New(e.Message)
	for _, field := range fields {
		if cause, ok := field.Interface.(error); ok {
			err = fmt.Errorf("%w: %w", err, cause)
		}
	}
	if e.Level >= zapcore.PanicLevel {
		c.fatal <- err
		select {}
	}
	c.log.Warn("etcd reports an error", "error", err)
	return nil
}
