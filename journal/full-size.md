# The first user's full size

## Question

The family method had never run on 40 sites, 300 clinical variables and 500 million rows. One machine cannot hold that study, nor give the largest site and each replica 8 cores of their own.
How long does an epoch's first search take on separate machines, with and without three site deaths and the loss of the leader? Which phase decides that time? Do the error limits hold when sampling error no longer hides a model's bias?
