package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"lodestar/api"
)

func printTargets(w io.Writer, saved api.Saved) {
	rows := newTable(w, "CLUSTER", "CHANGES", "TO SEND", "QUOTA LEFT", "ROUTE", "RUNS AT", "IF A WINDOW FAILS", "CONFIRMED AT")
	for _, target := range saved.Clusters {
		changes := cmp.Or(strings.Join(target.Changes, ", "), "none")
		if target.Restores != 0 {
			changes = fmt.Sprintf("back to generation %d", target.Restores)
		}
		runs := optionalStamp(target.ETA)
		if runs == "" && target.Wave > 1 {
			runs = fmt.Sprintf("after wave %d", target.Wave-1)
		}
		rows.row(target.Name, changes, bytesToSend(target.Forecast), size(target.QuotaLeft), routeText(target.Forecast.Route), runs, optionalStamp(target.Forecast.Cautious), optionalStamp(target.Forecast.Confirmed))
	}
	rows.end()
	for _, target := range saved.Clusters {
		if target.Restores != 0 && target.Forecast.Bytes > 0 {
			fmt.Fprintf(w, "%s is not known to hold that release, so %s must travel first. --to last-good needs no bytes.\n", target.Name, bytesToSend(target.Forecast))
		}
		blocked := func(w api.Warning) bool { return w.Kind == api.WarnBlocked && slices.Contains(w.Clusters, target.Name) }
		if target.Waits != "" && !slices.ContainsFunc(saved.Warnings, blocked) {
			fmt.Fprintf(w, "On %s it will wait: %s.\n", target.Name, plain(target.Waits))
		}
		if target.Withdraws != 0 {
			fmt.Fprintf(w, "On %s it withdraws generation %d, unless that begins before this arrives.\n", target.Name, target.Withdraws)
		}
		if target.Forecast.Earlier > 0 {
			fmt.Fprintf(w, "On %s it waits behind %s of earlier versions.\n", target.Name, size(target.Forecast.Earlier))
		}
		for _, delay := range target.Forecast.Delays {
			fmt.Fprintf(w, "Sending it delays %s on %s by %s.\n", delay.App, delay.Cluster, span(delay.Seconds))
		}
	}
	if len(saved.Clusters) > 0 {
		dearest := slices.MaxFunc(saved.Clusters, func(a, b api.Target) int { return cmp.Compare(a.Forecast.Bytes, b.Forecast.Bytes) })
		printDearest(w, dearest.Forecast)
	}
	printWarnings(w, saved.Warnings)
	if slices.ContainsFunc(saved.Clusters, func(t api.Target) bool { return t.Behind != 0 && t.Waits != "" }) {
		fmt.Fprintf(w, "To pass a required generation, submit with --abandon, or later run `lodestar rollout waive %s`.\n", saved.App)
	}
}

func printWarnings(w io.Writer, warnings api.Warnings) {
	for _, warning := range warnings {
		where := ""
		if len(warning.Clusters) > 0 {
			where = "on " + strings.Join(warning.Clusters, ",") + ", "
		}
		fmt.Fprintf(w, "Warning: %s%s.\n", where, plain(warning.Message))
	}
}

func printDearest(w io.Writer, forecast api.Forecast) {
	const worthTelling = 16 << 10
	if len(forecast.Dearest) == 0 || forecast.Dearest[0].Bytes < worthTelling {
		return
	}
	fmt.Fprintln(w, "The files that cost the most:")
	for _, cost := range forecast.Dearest {
		line := fmt.Sprintf("%10s  %q", bytesToSend(api.Forecast{Bytes: cost.Bytes, Estimated: forecast.Estimated}), cost.Path)
		if cost.Why != "" {
			line += ": " + plain(cost.Why)
		}
		fmt.Fprintln(w, line)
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
