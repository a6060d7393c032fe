package protocol

import "github.com/halcyon-daq/butterfly/internal/config/cluster"

// Notice tells a buffer or a store that the sender is about to stand in for another buffer.
var Notice = method[Done, Done]("notice", cluster.Buffer)
