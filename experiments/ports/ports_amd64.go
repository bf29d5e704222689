package ports

var loops = map[string]func(turns int){
	"cycle":     cycle,
	"addSerial": addSerial,
	"add":       add,
	"rotate":    rotate,
	"logic":     logic,
	"rounds":    rounds,
	"schedule1": schedule1,
	"schedule2": schedule2,
}

func cycle(turns int)
func addSerial(turns int)
func add(turns int)
func rotate(turns int)
func logic(turns int)
func rounds(turns int)
func schedule1(turns int)
func schedule2(turns int)
