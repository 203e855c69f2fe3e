package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/units"
)

// latestTarget puts first the targets that have no time, and then those with the latest.
func latestTarget(a, b api.Target) int {
	if a.ETA == nil || b.ETA == nil {
		return trueFirst(func(t api.Target) bool { return t.ETA == nil })(a, b)
	}
	return b.ETA.Compare(*a.ETA)
}

// printSpread sums up the forecasts of many targets.
func printSpread(w io.Writer, targets []api.Target) {
	var times []time.Time
	var total api.Forecast
	for _, target := range targets {
		if target.ETA != nil {
			times = append(times, *target.ETA)
		}
		total.Bytes, total.Estimated = total.Bytes+target.Forecast.Bytes, total.Estimated || target.Forecast.Estimated
		total.Cost += target.Forecast.Cost
	}
	fmt.Fprintf(w, "It goes to %d clusters, which receive %s in all.\n", len(targets), bytesToSend(total))
	if total.Cost > 0 {
		fmt.Fprintf(w, "It should cost %s in all.\n", units.Money(total.Cost))
	}
	slices.SortFunc(times, time.Time.Compare)
	if len(times) > 0 {
		fmt.Fprintf(w, "It should run on the first at %s, on %d by %s, and on %d by %s.\n",
			stamp(times[0]), (len(times)+1)/2, stamp(times[(len(times)-1)/2]), len(times), stamp(times[len(times)-1]))
	}
	if nearly := api.NearlyAll(len(times)); nearly < len(times) {
		fmt.Fprintf(w, "It should run on 99.9%% of those by %s.\n", stamp(times[nearly-1]))
	}
	if untimed := len(targets) - len(times); untimed > 0 {
		fmt.Fprintf(w, "There is no time yet for %d.\n", untimed)
	}
	fmt.Fprintln(w, "These are last:")
}

func printTargets(term *terminal, w io.Writer, saved api.Saved) {
	if term.isLong(len(saved.Clusters)) {
		printSpread(w, saved.Clusters)
	}
	shown, rest := cut(term, saved.Clusters, "clusters", latestTarget)
	rows := newTable(w, "CLUSTER", "CHANGES", "TO SEND", "QUOTA LEFT", "ROUTE", "RUNS AT", "IF A WINDOW FAILS", "CONFIRMED AT")
	for _, target := range shown {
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
	rest()
	printRemarks(term, w, saved)
	printMaking(w, saved.Clusters)
	if len(saved.Clusters) > 0 {
		largest := slices.MaxFunc(saved.Clusters, func(a, b api.Target) int { return cmp.Compare(a.Forecast.Bytes, b.Forecast.Bytes) })
		printLargest(w, largest.Forecast)
	}
	printWarnings(term, w, saved.Warnings)
	if slices.ContainsFunc(saved.Clusters, func(t api.Target) bool { return t.Behind != 0 && t.Waits != "" }) {
		fmt.Fprintf(w, "To pass a required generation, submit with --abandon, or later run `lodestar rollout waive %s`.\n", saved.App)
	}
}

func printRemarks(term *terminal, w io.Writer, saved api.Saved) {
	blocked := map[string]bool{}
	for _, warning := range saved.Warnings {
		for _, cluster := range warning.Clusters {
			blocked[cluster] = blocked[cluster] || warning.Kind == api.WarnBlocked
		}
	}
	var said remarks
	for _, target := range saved.Clusters {
		if target.Restores != 0 && target.Forecast.Bytes > 0 && saved.Hotfix == nil {
			said.add("That release is not known to be on ", target.Name, fmt.Sprintf(", so %s must travel first. --to last-good needs no bytes.", bytesToSend(target.Forecast)))
		}
		if target.Waits != "" && !blocked[target.Name] {
			said.add("On ", target.Name, fmt.Sprintf(" it will wait: %s.", plain(target.Waits)))
		}
		if target.Forecast.Bearers != "" {
			said.add("On ", target.Name, " "+plain(target.Forecast.Bearers)+".")
		}
		if target.Forecast.Cost > 0 {
			said.add("On ", target.Name, " it should cost "+costText(target.Forecast)+".")
		}
		if p := target.Probation; p != nil && p.Rollback != nil {
			said.add("On ", target.Name, fmt.Sprintf(" its probation should end at %s. Earliest human rollback %s; unattended for %s.", stamp(p.Ends), stamp(*p.Rollback), span(p.UnattendedSeconds)))
		}
		if target.Withdraws != 0 {
			said.add("On ", target.Name, fmt.Sprintf(" it withdraws generation %d, unless that begins before this arrives.", target.Withdraws))
		}
		if hurried := ifHurried(target.Forecast); hurried != "" {
			said.add("On ", target.Name, " it would take "+hurried+".")
		}
		if target.Forecast.Ahead > 0 {
			said.add("On ", target.Name, fmt.Sprintf(" %s of it were sent ahead, and have arrived.", size(target.Forecast.Ahead)))
		}
		if target.Forecast.Earlier > 0 {
			said.add("On ", target.Name, fmt.Sprintf(" it waits behind up to %s of earlier versions, which are not known to have arrived.", size(target.Forecast.Earlier)))
		}
		for _, delay := range target.Forecast.Delays {
			said.add("Sending it delays "+delay.App+" on ", delay.Cluster, " by "+span(delay.Seconds)+".")
		}
	}
	said.print(term, w)
}

func printWarnings(term *terminal, w io.Writer, warnings api.Warnings) {
	shown, rest := cut(term, warnings, "warnings", func(a, b api.Warning) int { return len(b.Clusters) - len(a.Clusters) })
	defer rest()
	for _, warning := range shown {
		where := ""
		if len(warning.Clusters) > 0 {
			where = "on " + term.names(warning.Clusters) + ", "
		}
		fmt.Fprintf(w, "Warning: %s%s.\n", where, plain(warning.Message))
	}
}

func printLargest(w io.Writer, forecast api.Forecast) {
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

// ifHurried is empty if the difference is not worth telling.
func ifHurried(forecast api.Forecast) string {
	const worthTelling = 100_000
	if forecast.Hurried-forecast.Bytes < max(worthTelling, forecast.Bytes/4) {
		return ""
	}
	return "~" + size(forecast.Hurried) + " if its patch had to be hurried"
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
