package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"lodestar/internal/api"
)

func printTargets(w io.Writer, saved api.Saved) {
	rows := newTable(w, "CLUSTER", "CHANGES", "TO SEND", "QUOTA LEFT", "ROUTE", "RUNS AT", "CONFIRMED AT")
	for _, target := range saved.Clusters {
		changes := cmp.Or(strings.Join(target.Changes, ", "), "none")
		if target.Restores != 0 {
			changes = fmt.Sprintf("back to generation %d", target.Restores)
		}
		runs := optionalStamp(target.ETA)
		if runs == "" && target.Wave > 1 {
			runs = fmt.Sprintf("after wave %d", target.Wave-1)
		}
		rows.row(target.Name, changes, bytesToSend(target.Forecast), size(target.QuotaLeft), routeText(target.Forecast.Route), runs, optionalStamp(target.Forecast.Confirmed))
	}
	rows.end()
	for _, target := range saved.Clusters {
		if target.Restores != 0 && target.Forecast.Bytes > 0 {
			fmt.Fprintf(w, "%s is not known to hold that release, so %s must travel first. --to last-good needs no bytes.\n", target.Name, bytesToSend(target.Forecast))
		}
		for _, delay := range target.Forecast.Delays {
			fmt.Fprintf(w, "Sending it delays %s on %s by %s.\n", delay.App, delay.Cluster, span(delay.Seconds))
		}
	}
}

func bytesToSend(forecast api.Forecast) string {
	if forecast.Estimated {
		return "~" + size(forecast.Bytes)
	}
	return size(forecast.Bytes)
}

func routeText(route []api.Hop) string {
	if len(route) == 0 {
		return ""
	}
	names := []string{route[0].From}
	for _, hop := range route {
		names = append(names, hop.To)
	}
	return strings.Join(names, " > ")
}
