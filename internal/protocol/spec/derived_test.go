package spec

import "testing"

func TestOnlyAReferenceToAVariableChangesHowEnvIsRead(t *testing.T) {
	for value, fills := range map[string]bool{"echo $(date)": false, "$$(date)": false, "$(PORT)": true, "$$(PORT)": true, "$(own)": true, "$(password)": true} {
		app := App{Env: map[string]string{"STAMP": value, "own": "x"}}
		if got := app.Derive("password").FillsEnv; got != fills {
			t.Errorf("with %q, FillsEnv is %v", value, got)
		}
	}
}

func TestAShellsCommandStaysAsTypedBesideAReference(t *testing.T) {
	app := App{Env: map[string]string{"STAMP": "$(date) $(PORT)"}}
	app.Derived = app.Derive()
	variables := map[string]string{"STAMP": app.Env["STAMP"], "PORT": "80", "date": "the image's"}
	if got := app.ExpandEnv(variables, nil)["STAMP"]; got != "$(date) 80" {
		t.Errorf("got %q", got)
	}
}
