package cluster

import (
	"lodestar/internal/cluster/order"
)

func truncate(text string, limit int) string { return order.Truncate(text, limit) }
