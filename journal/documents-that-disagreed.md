# Documents that disagreed

An independent, model-run reading of 0.4.0 found 19 places where the manual disagreed with itself, with the brief or with the operator's interface. The brief and the interface bind, so each was settled their way where the system can keep that. What it cannot keep is a known issue in the README.

| what disagreed | how it was settled |
| --- | --- |
| Only an operator ends a rule early, yet covers, reloads and dying edges did too. | A reload is an operator's act, and a cover keeps the traffic blocked. The dying edge was a bug, and is fixed. Lifting a rule behind an edge that hides its drops is a known issue. |
| A lost node never costs a right answer, yet the guarantees listed such cases as gaps. | The gaps are gone from the guarantees. Those that remain are known issues. |
| The brief gives a design with count-min sketches and one lane. | The architecture page says how this one differs, and why. |
| The first line of P1 had no condition on routers. | The guarantees say from when its time runs, and what a disturbance adds, as the interface does. |
| The budget's last tenth is for large floods, yet operators' rules may use it. | It stays so. The tenth exists so that small floods cannot shut out a large one, and an operator's rule is the last defence against a flood that detection cannot see. |
| An impossible record makes its window partial, which the manual left out. | The system did so, and the manual now says it. |
| A window that overlaps a disturbance is partial, yet a delayed one becomes complete. | The interface says both. A delay keeps the records' own times, so what the window lacked does arrive, and it completes. |
| Every target gets a row, and a window waits for any timeout. | A part of a subnet that cannot keep the bound is a 503, which the interface asks for where no right answer exists. A record later than 150 s is counted, and marks its window as revised. |
| A clock step is followed in five seconds, or in 25 with a delay. | The longer time breaks the interface, and is a known issue for as long as a test shows it. |
| There are three controllers, or five. | Three is the default, and `init --controllers 5` gives five. |
| A data folder holds no configuration or secrets, yet the log has plans and tokens. | It holds committed copies and hashes, and can be made again. The architecture page says so. |
| Only `/healthz` is said to need no token. | `/metrics` needs none either. The interface names it in the same sentence, and scrapers that follow the released manual send none. |
| Losing an aggregator or a controller costs nothing, yet can delay a rule's end or a save. | It costs time, and the deployment page says so. |
| Subnets are exact, except beyond 65,536. A complete window lacks nothing, except what no router shows. | The page on counting gives each limit where it makes the claim. |
| A minute is saved within 15 s, with or without a majority. | Saving takes two replicas, so the guarantees name that condition, as the interface does. |
| A provisional filter does not lapse, yet a new leader could remove it. | That was a bug. See the files on uncommitted filters in [bugs/](bugs/). |
| No rule touches a never-block address, except a diversion or a blackhole. | The promise stands for every action, and whatever still breaks it is a known issue. |
| Hooks get every event, except after a failure or a long backlog. | The promise stands, and whatever still breaks it is a known issue. |
| Enforcers need no backup, yet one that moves must keep its folder. | The backup page now names that case. |
