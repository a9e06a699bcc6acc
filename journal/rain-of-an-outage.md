# The rain of a gauge's outage had the wrong interval

In seed 71000196 a counter went on while its site had no reading. The step at its return was right, but the `rain` view started it at the last hourly `no_reading` row.
The record needs nothing more: the view now starts a row at the last one with a reading. Dropping the hourly rows would have lost the evidence that the site was up and the gauge dead.
The fault search had derived the interval as the view did, and now reads it from the view.
