# Several agents on one computer

With six agents on each of 100 machines, the main job took 3.6 times as long as with one. Each agent had a relay of its own, with one worker and so nothing to batch.
Siblings now share their head's relay, and only heads are joined to other computers.
