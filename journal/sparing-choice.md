# Why did the city lock up?

The question for 100 machines: does sparing choice, with extra storage at first, bring the whole city to 1%, and where does an iteration's time go there?
