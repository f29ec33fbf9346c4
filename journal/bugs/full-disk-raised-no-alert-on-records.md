# A controller with a full disk recorded no attacks, and nothing said so

A test that causes every alert on real processes found this. A leader whose disk had filled went on blocking, logged each failed write, and was sound by `status` and by Prometheus.

The metric followed the guard that stops the records at their share of the disk, and that guard acts only once they take 2 GiB. It now follows whether the latest records were saved, and `status` names the controller.

The test is `alerts/failing_disks`.
