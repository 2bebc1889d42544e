# Where the time of a transfer goes

## Question for the first full run

Version 5 has never run on separate machines, and nothing has run with 200 million accounts. One machine cannot show how 800 validators with committees of 62 share
400 cores and wide-area delays. At 25,000, 50,000 and 100,000/s, which step of a height takes the time, and are the machines computing, sending or waiting in it?
